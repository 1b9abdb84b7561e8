"""One mount appends to a file and closes it. Then another mount at the site opens it and copies it with
`sendfile` until that reports the end. By close-to-open the copy must have all the bytes. The second mount
hears from its node 50 ms late, so that the outcome does not depend on the machine's speed. Control: the copy
is made with `read`."""

import contextlib
import os
import queue
import re
import socket
import sys
import threading
import time
from pathlib import Path

from rig import CLUSTER, TMP, A, attempt, check, config, leave, mount, now, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv
ROUNDS, DELAY = 20, 0.05


def slow_client_file():
    """A client file that reaches one node through a relay, which holds each answer back by `DELAY`."""
    host, port = re.search(r'bind = "(.*):(.*)"', (CLUSTER / A[0] / "node.toml").read_text()).groups()
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, target, delay):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        held = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                while (item := held.get())[1]:
                    time.sleep(max(0, item[0] - now()))
                    target.sendall(item[1])
                target.shutdown(socket.SHUT_WR)

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                held.put((now() + delay, data))
        held.put((0, b""))

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, port))
                for way in (near, far, 0), (far, near, DELAY):
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    nodes = f'nodes = ["127.0.0.1:{listener.getsockname()[1]}"]'
    Path(config("slow")).write_text(
        re.sub(r"nodes = \[.*?\]", nodes, Path(config()).read_text(), count=1, flags=re.S)
    )
    os.chmod(config("slow"), 0o600)
    return "slow"


up(nodes=3)
writer, reader = mount("c", TMP / "a"), mount("c", TMP / "b", slow_client_file())
for k in range(ROUNDS):
    (writer / f"{k}").write_bytes(b"a" * 100)
short = 0
for k in range(ROUNDS):
    # A mount keeps its answers for longest once nobody has written for a while.
    (reader / f"{k}").read_bytes()
    time.sleep(1)
    (reader / f"{k}").read_bytes()
    with open(writer / f"{k}", "ab") as file:
        file.write(b"b" * 100)
    source = os.open(reader / f"{k}", os.O_RDONLY)
    with open(TMP / "copy", "wb", buffering=0) as copy:
        step = lambda: (
            copy.write(os.read(source, 1 << 20))
            if CONTROL
            else os.sendfile(copy.fileno(), source, None, 1 << 20)
        )
        while (outcome := attempt(step)) and not refused(outcome):
            pass
    os.close(source)
    short += not refused(outcome) and (TMP / "copy").stat().st_size != 200
check("copies without the closed append", not short, f"{short} of {ROUNDS}")
verdict("none")

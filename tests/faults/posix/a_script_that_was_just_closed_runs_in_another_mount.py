"""One mount rewrites a script, makes it executable and closes it. Then another mount at the site runs it. By
close-to-open it is opened as it then is, so that must work. The second mount hears from its node 50 ms late,
so that the outcome does not depend on the machine's speed. Control: a second passes first."""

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
one, two = mount("c", TMP / "a"), mount("c", TMP / "b", slow_client_file())
for k in range(ROUNDS):
    (one / f"{k}").write_text("draft\n")
failures = []
for k in range(ROUNDS):
    # A mount keeps its answers for longest once nobody has written for a while.
    (two / f"{k}").read_text()
    time.sleep(1)
    (two / f"{k}").read_text()
    with open(one / f"{k}", "w") as file:
        file.write("#!/bin/sh\n")
        os.fchmod(file.fileno(), 0o755)
    time.sleep(CONTROL)
    outcome = attempt(lambda: os.waitpid(os.posix_spawn(two / f"{k}", ["script"], {}), 0))
    if refused(outcome):
        failures.append(outcome.strerror)
check("scripts that did not start", not failures, f"{len(failures)} of {ROUNDS} {set(failures) or ''}")
verdict("none")

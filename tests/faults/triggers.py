"""What cases share to place a fault: waits, signals, sessions at one node, and a relay between nodes."""

import contextlib
import os
import re
import signal
import socket
import sys
import threading
import time
from pathlib import Path

from rig import CLUSTER, attempt, config, dev, forks, now, pid_of, plait, refused
from tracing import hang as hang

CONTROL = "control" in sys.argv


def until(call, seconds, pause=0.05):
    """The first true answer within that time, or None."""
    began = now()
    while now() < began + seconds:
        if (got := attempt(call)) and not refused(got):
            return got
        time.sleep(pause)


def pause(*nodes):
    for node in nodes:
        os.kill(pid_of(node), signal.SIGSTOP)


def resume(*nodes):
    for node in nodes:
        os.kill(pid_of(node), signal.SIGCONT)


def address(node):
    return re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]


def client_file(*nodes):
    """A client file that lists only these nodes."""
    path, listed = (
        CLUSTER / f"only-{nodes[0]}-{len(nodes)}.toml",
        ", ".join(f'"{address(it)}"' for it in nodes),
    )
    if not path.exists():
        text = Path(config(nodes[0].split("-")[0])).read_text()
        path.write_text(re.sub(r"nodes = \[.*?\]", f"nodes = [{listed}]", text, count=1, flags=re.S))
        path.chmod(0o600)
    return path


def at_node(node, container="c", **options):
    return plait.connect(client_file(node), container, **options)


def relay(target, hook):
    """The address of a TCP relay to `target`. Each way of each connection has a state, which `hook(state, data)` is given
    before each piece. The hook may wait, and returns whether to pass the piece on."""
    host, port = target.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink, state):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                state["bytes"] += len(data)
                if hook(state, data):
                    sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                state = {"bytes": 0, "outward": source is near}
                threading.Thread(target=carry, args=(source, sink, state), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def _rename(source, target, pipe):
    session = at_node("arden-0", timeout=60)
    session.put("other", b"x")
    session.publish()
    pipe.send(None)
    pipe.recv()
    outcome = attempt(lambda: session.rename(source, target))
    pipe.send(repr(outcome) if refused(outcome) else None)


def hold_up_rename(source, target):
    """Stalls the streams that carry arden-0's second copies, starts a rename at that node, and stops the renamer. Gives a function that
    lets both go on, and returns the rename's error or None. The cluster needs `--node-links`."""
    flowing, settings = threading.Event(), CLUSTER / "arden-0" / "node.toml"
    flowing.set()

    def hook(state, data):
        return state["bytes"] < 1e6 or flowing.wait()

    dev("stop", "arden-0")
    route = r'^("0\.[12]" = )"(.*)"'
    settings.write_text(
        re.sub(route, lambda it: f'{it[1]}"{relay(it[2], hook)}"', settings.read_text(), flags=re.M)
    )
    dev("start", "arden-0")
    time.sleep(3)
    # Only the streams with copies get to a megabyte.
    for absent in "arden-1", "arden-2":
        pause(absent)
        time.sleep(2)
        session = at_node("arden-0", "filler")
        for k in range(40):
            session.put(f"{k}", os.urandom(30_000))
            time.sleep(0.03)
        session.abort()
        resume(absent)
        time.sleep(3)
    pipe, theirs = forks.Pipe()
    renamer = forks.Process(target=_rename, args=(source, target, theirs), daemon=True)
    renamer.start()
    pipe.recv()
    flowing.clear()
    pipe.send(None)
    time.sleep(0.1)
    os.kill(renamer.pid, signal.SIGSTOP)
    assert not pipe.poll(), "the rename was not held up"

    def go_on():
        flowing.set()
        time.sleep(3)
        os.kill(renamer.pid, signal.SIGCONT)
        assert pipe.poll(70), "the rename did not return"
        return pipe.recv()

    return go_on

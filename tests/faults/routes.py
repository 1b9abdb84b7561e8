"""Client files that reach only one node."""

import contextlib
import os
import queue
import re
import socket
import threading
import time
from pathlib import Path

from rig import CLUSTER, A, config, now, plait

DELAY = 0.05


def at_node(node):
    """A session whose client file lists only this node."""
    address = re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]
    path = CLUSTER / f"only-{node}.toml"
    path.write_text(
        re.sub(r"nodes = \[.*?\]", f'nodes = ["{address}"]', Path(config()).read_text(), count=1, flags=re.S)
    )
    path.chmod(0o600)
    return plait.connect(path, "c", timeout=15)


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

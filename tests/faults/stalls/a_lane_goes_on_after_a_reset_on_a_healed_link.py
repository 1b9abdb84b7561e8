"""A link between two sites heals while a third site relays a lane. One connection on it is then reset.

The far site must go on getting that lane. With `control`, no connection is reset.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, now, refused, run, start, up, verdict

CONTROL = sys.argv[1:] == ["control"]
PATIENCE = float(os.environ.get("PATIENCE", 45))
armed, resets = threading.Event(), []


def background(call, *args):
    threading.Thread(target=call, args=args, daemon=True).start()


def pump(source, sink, may_break):
    """Once armed, the first connection with bulk data carries nothing for 0.7 s, and is then closed."""
    burst, since = 0, now()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            burst, since = (burst + len(data), since) if now() < since + 0.1 else (len(data), now())
            if may_break and burst > 48 << 10 and armed.is_set():
                armed.clear()
                resets.append(now())
                source.settimeout(0.05)
                while now() < resets[-1] + 0.7:
                    with contextlib.suppress(TimeoutError):
                        source.recv(1 << 20)
                break
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(host, port):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(pump, near, far, True)
            background(pump, far, near, False)

    background(serve)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def shows(site, path, patience):
    began = now()
    while now() < began + patience:
        if attempt(lambda: at(site, timeout=5).exists(path)) is True:
            return round(now() - began, 1)
        time.sleep(0.5)


up("--mbit", "200", sites="arden,brisk,corvel", nodes=3)
for node in A:  # Arden's connections to Brisk pass a plain TCP proxy.
    dev("stop", node)
    file = CLUSTER / node / "node.toml"
    file.write_text(
        re.sub(
            r'("1\.[012]") = "(.*):(\d+)"', lambda it: f'{it[1]} = "{proxy(it[2], it[3])}"', file.read_text()
        )
    )
    start(node)
writer = at("arden")
writer.put("first", os.urandom(1 << 20))
check("Brisk shows the first file (control)", shows("brisk", "first", 20) is not None, "")

for turn in range(1 if CONTROL else 3):
    time.sleep(2)
    dev("partition", "arden", "brisk")
    time.sleep(4)
    began = now()
    for k in range(12):
        writer.put(f"data/{turn}/{k}", os.urandom(8 << 20))
    writer.put(f"done/{turn}", b"done")
    shows("brisk", f"data/{turn}/1", 15)  # Corvel is relaying.
    if not CONTROL:
        armed.set()
    dev("heal")
    check("Corvel shows all (control)", shows("corvel", f"done/{turn}", 30) is not None, "")
    took = shows("brisk", f"done/{turn}", PATIENCE)
    armed.clear()
    count = len(list(at("brisk").list(f"data/{turn}")))
    check(
        "Brisk shows all once the link has healed",
        took is not None,
        f"{count} of 12 files after {took or PATIENCE} s, {len(resets)} resets",
    )
    if took is None:
        print(run("plait", "--config", config("brisk"), "status").stdout)
        print(run("plait", "--config", config("brisk"), "health").stdout)
        dev("partition", "corvel")
        writer.put("last", b"last")
        outcome = attempt(lambda: writer.flush(timeout=10))
        check("a flush reaches Brisk over the sound link", not refused(outcome), repr(outcome))
        break
verdict("Brisk to catch up within seconds of the healing")

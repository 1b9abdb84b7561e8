# also: replaced
"""Two nodes are removed, and their machines later come back from images that know nothing of that. A client
file from before the removal lists them beside the present nodes. No session may be served by them. With
`replaced` the nodes get new keys, and others run with the old ones at addresses in the file. With `control`
those do not start."""

import contextlib
import re
import shutil
import socket
import subprocess
import sys
import threading
import time

from rig import CLUSTER, TMP, A, at, attempt, check, config, dev, plait, run, spawn, threads, up, verdict


def addresses(text):
    return re.findall(r'"([^"\s]+:\d+)"', text)


def listing(nodes, source):
    """The client file `source` with these addresses."""
    text = re.sub(r"nodes = \[[^]]*]", f"nodes = {nodes}", source.read_text())
    (TMP / "client.toml").write_text(text)
    return TMP / "client.toml"


def delayed(address, seconds):
    """Another address for it, at which each connection begins that much later."""
    server = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def serve():
        near = server.accept()[0]
        threading.Thread(target=serve, daemon=True).start()
        time.sleep(seconds)
        with contextlib.suppress(OSError), near, socket.create_connection(address.split(":")) as far:
            threading.Thread(target=carry, args=(near, far), daemon=True).start()
            carry(far, near)

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"


up()
with at() as session:
    session.put("f", b"present")
former = addresses((CLUSTER / "topology.toml").read_text())
for node in A[:2]:
    shutil.copytree(CLUSTER / node, TMP / node, ignore=shutil.ignore_patterns("data", "log", "pid"))

if "replaced" in sys.argv:
    present, places = former, [socket.create_server(("127.0.0.1", 0)) for _ in former]
    former = [f"127.0.0.1:{place.getsockname()[1]}" for place in places]
    for file in TMP.glob("arden-?/*.toml"):
        for old, new in zip(present, former, strict=True):
            file.write_text(file.read_text().replace(old, new))
    run("plait", "admin", "rotate", CLUSTER, check=True)
    run("plait", "admin", "rotate", CLUSTER, "--finish", check=True)
    for place in places:
        place.close()
else:
    dev("add", "arden", "--nodes", "2")
    run("plait", "admin", "apply", CLUSTER, check=True)
    present = [it for it in addresses((CLUSTER / "topology.toml").read_text()) if it not in former]
    for node in A[:2]:
        run("plait", "admin", "drain", CLUSTER, node, "--wait", check=True)
        run("plait", "admin", "remove", CLUSTER, node, "--yes", check=True)
        dev("stop", node)

old_file = shutil.copy(config(), TMP / "old.toml")
if "control" not in sys.argv:
    for node in A[:2]:
        spawn(["plait", "node", "--config", TMP / node / "node.toml"], stderr=subprocess.DEVNULL)
    # A client that has an old file and reaches nobody else cannot know.
    run("plait", "--config", listing(former, old_file), "health", "--wait", "30", check=True)
    time.sleep(0.5)

file = listing(former + present, old_file)
seen = [attempt(lambda: plait.connect(file, "c").get("f")) for _ in range(20)]
check("what sessions read", seen == [b"present"] * 20, set(map(repr, seen)))

# The former nodes have never heard of these addresses, so a session waits for them.
file, seen = listing(former + [delayed(it, 0.4) for it in present], old_file), []
threads(lambda _: seen.append(attempt(lambda: plait.connect(file, "c").get("f"))), 12)
check("with slow present nodes", seen == [b"present"] * 12, set(map(repr, seen)))


def outlast(_):
    session = attempt(lambda: plait.connect(file, "c"))
    if isinstance(session, Exception):
        return seen.append(session)
    first = attempt(lambda: session.get("f"))
    time.sleep(0 if first == b"present" else 2)
    seen.append(attempt(lambda: session.get("f")))


# It cannot wait for ever, but it must say so if it learns too late.
file, seen = listing([delayed(it, 0) for it in former] + [delayed(it, 0.4) for it in present], old_file), []
threads(outlast, 12)
is_right = all(it == b"present" or "has served this session" in str(it) for it in seen)
check("with answers that come too late", is_right, {repr(it)[:60] for it in seen})

run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
file = listing(former, CLUSTER / "arden.kim.toml")
seen = attempt(lambda: plait.connect(file, "c", timeout=2).exists("f"))
check("a new file that reaches only them", isinstance(seen, plait.Error), repr(seen))
verdict("no answer from a node with a former key")

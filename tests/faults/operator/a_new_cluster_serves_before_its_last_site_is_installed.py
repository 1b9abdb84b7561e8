"""A new cluster has three sites, and Corvel's machines have not arrived. `plait grow` adds a forgotten node before any has
started. Arden and Brisk then start for the first time. They must serve, at the latest once the operator has vouched for
them. Variant: `control` (no `grow`)."""

import socket
import subprocess
import sys
import time

from rig import TMP, check, run, spawn, verdict

DIR, sockets = TMP / "deployment", []


def site(name, count):
    sockets.extend(socket.create_server((f"127.0.0.{len(sockets) + 1}", 0)) for _ in range(count))
    return "--site", f"{name}=" + ",".join("{}:{}".format(*it.getsockname()) for it in sockets[-count:])


run("plait", "init", DIR, *site("arden", 2), *site("brisk", 2), *site("corvel", 2), check=True)
if "control" not in sys.argv:
    run("plait", "grow", DIR, *site("corvel", 1), check=True)
for it in sockets:
    it.close()
for file in sorted(DIR.glob("**/[ab]*-?/node.toml")):
    (file.parent / "topology.toml").write_bytes((DIR / "topology.toml").read_bytes())
    spawn(["plait", "node", "--config", file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(3)
for name in "arden", "brisk":
    done = run("plait", "admin", "vouch", DIR, name)
    print(done.stdout, done.stderr)
done = run(
    "plait", "--config", DIR / "arden.toml", "put", "-", "c/f", "--flush", "--timeout", "15", input="x"
)
check("the first write", done.returncode == 0, done.stderr or "flushed")
verdict("two new sites to serve without the third")

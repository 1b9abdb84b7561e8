# needs root
"""Three sites with gateways. The operator is at Corvel, and reaches only the public address of Brisk's gateway.
Arden flushes a large `log` to Brisk; Corvel's links are slower, so it lags. Arden appends, rotates the log, and is lost.
The operator retires it and declares lost what the status lists, without --force. The flushed bytes must be in a file
or a snapshot. Control: no firewall. Needs root, `ip` and `nft`; all of it runs in a network namespace of its own."""

import os
import sys
import time

from firewall import DIR, admin, at, put_up_the_firewall, start
from rig import attempt, check, now, refused, run, verdict

SITES = "arden", "brisk", "corvel"
run("ip", "link", "set", "lo", "up", check=True)
words = []
for k, site in enumerate(SITES, 1):
    words += "--site", f"{site}=127.0.{k}.1:74{k}0,127.0.{k}.2:74{k}1"
run("plait", "init", DIR, "--threads", "1", *words, check=True)
nodes = {file.parent.name: start(file.parent.name) for file in DIR.glob("*/node.toml")}
for site in SITES:
    run("plait", "--config", DIR / f"{site}.toml", "health", "--strict", "--wait", "40", check=True)
for k, site in enumerate(SITES, 1):
    admin("gateways", site, f"{site}-0=127.0.9.{k}:74{k}0", check=True)
for link in ("arden", "brisk", "40"), ("arden", "corvel", "1"), ("brisk", "corvel", "1"):
    admin("cap", *link, "--one-way", check=True)
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)

with at("arden") as s:
    s.put("log", b"flushed\n" + os.urandom(24 << 20))
    s.flush(60)
with at("arden") as s:
    s.append("log", os.urandom(64 << 20))
with at("arden") as s:
    s.rename("log", "log.done")
with at("arden") as s:
    assert refused(attempt(lambda: s.stat("log")))
    s.put("log", b"new\n")
time.sleep(2)
[nodes[f"arden-{k}"].kill() for k in (0, 1)]
admin("retire", "arden", "--yes", check=True)
deadline = now() + 60
while not (missing := at("corvel").status()["missing"]):
    assert now() < deadline
    time.sleep(1)
got = at("brisk").get("log")[:8]
check("Brisk before the declaration (control)", got == b"flushed\n", got)
for lane in {it["lane"] for it in missing}:
    done = admin("declare-lost", "--let-in", lane, "--yes")
    print(done.stderr, done.stdout, "exit code", done.returncode)
time.sleep(8)
s = at("brisk")
files = {it.path: attempt(lambda: s.get(it.path)[:8]) for it in s.list("")}
for snapshot in s.snapshots():
    files[f"@{snapshot.name}/log"] = attempt(lambda: s.snapshot(snapshot.name).get("log")[:8])
check("Brisk", b"flushed\n" in files.values(), files)
verdict("the flushed log in some file or snapshot")

"""Two of a site's three nodes are replaced and removed. Their machines later start from images that were taken before. The
third node is down for a restart just then; the site itself is sound, with two nodes of three. A job has a client file from
before the replacement. It may be refused. It must not read an old version, and a write that succeeds must show at the site.
With `control` the third node stays up."""

import shutil
import subprocess
import time

from commands import CONTROL, cli, issue
from rig import CLUSTER, TMP, A, attempt, check, config, dev, plait, refused, run, spawn, up, verdict

up("--threads", "1", nodes=3)
cli("put", "-", "c/reference", input="old", check=True)
old_file = shutil.copy(config(issue("kim", "--write", "c")), TMP / "kim.toml")
for node in A[:2]:
    dev("stop", node)
    shutil.copytree(CLUSTER / node, TMP / node, ignore=shutil.ignore_patterns("log", "pid", "*.sock"))
    dev("start", node)
    cli("health", "--strict", "--wait", "60s", check=True)

dev("add", "arden", "--nodes", "2")
run("plait", "admin", "apply", CLUSTER, check=True)
for node in A[:2]:
    run("plait", "admin", "drain", CLUSTER, node, "--wait", check=True)
    run("plait", "admin", "remove", CLUSTER, node, "--yes", check=True)
    dev("stop", node)
cli("put", "-", "c/reference", input="new", check=True)

if not CONTROL:
    dev("stop", A[2])
check("the site itself (control)", cli("cat", "c/reference").stdout == "new", "serves")
for node in A[:2]:
    spawn(["plait", "node", "--config", TMP / node / "node.toml"], stderr=subprocess.DEVNULL)
time.sleep(6)

job = "plait", "--config", old_file
read = run(*job, "cat", "--timeout", "10", "c/reference")
put = run(*job, "put", "--timeout", "10", "-", "c/result", input="a day of work")
assert {read.returncode, put.returncode} <= {0, 1}, read.stderr + put.stderr


def plain_put():
    session = plait.connect(old_file, "c", timeout=5)
    try:
        session.put("plain", b"acknowledged")
    finally:
        session.abort()


plain = attempt(plain_put)
if not CONTROL:
    dev("start", A[2])
cli("health", "--wait", "60s", check=True)
time.sleep(10)
check("what the job read", read.returncode != 0 or read.stdout == "new", read.stdout or read.stderr)
shown = cli("cat", "c/result")
kept = shown.stdout == "a day of work" or "result" in cli("lost", "c").stdout
check(
    "its write",
    put.returncode != 0 or kept,
    f"`plait put` exits {put.returncode}; later: {shown.stdout or shown.stderr}",
)
check("a plain write", refused(plain) or cli("cat", "c/plain").stdout == "acknowledged", repr(plain))
verdict("a refusal, or the present site's answers")

"""A node was away, so a third has surplus copies, which it begins to give up. Its disk is slow to delete a
file (8 s, by strace). Meanwhile an operator gives the other two nodes empty disks in turn, each time once
`health --strict` has passed, as the manual says. No file may be lost. Control: the slow node is not short
of room, so it gives up nothing."""

import os
import re
import shutil
import sys
import time
from pathlib import Path

import plait
from rig import (
    CLUSTER,
    TMP,
    at,
    attempt,
    check,
    config,
    kill,
    now,
    pid_of,
    run,
    spawn,
    start,
    up,
    verdict,
)

up(
    "--space-limit",
    "256MiB" if "control" in sys.argv else "96MiB",
    "--retention",
    "1s",
    "--repair-after",
    "2s",
    nodes=3,
)
beside = Path(config()).with_name("beside.toml")
beside.write_text(re.sub(r'nodes = \[\s*("[^"]+")[^]]*]', r"nodes = [\1]", Path(config()).read_text()))
files = {f"f{k}": os.urandom(200_000) for k in range(350)}
with plait.connect(beside, "c") as session:
    for path, data in files.items():
        session.put(path, data)


def healthy():
    began = now()
    done = run("plait", "health", "--strict", "--wait", "60s")
    assert done.returncode == 0, done.stdout + done.stderr
    print(f"healthy after {now() - began:.1f} s")


time.sleep(6)
kill("arden-1")
time.sleep(6)
slow = ["-e", "trace=unlink,unlinkat", "-e", "inject=unlink,unlinkat:delay_enter=8s"]
only = [word for path in (CLUSTER / "arden-2/data/lanes").glob("*/*") for word in ("-P", path)]
spawn(["strace", "-qq", "-f", "-o", TMP / "trace", *slow, *only, "-p", str(pid_of("arden-2"))])
time.sleep(0.5)
start("arden-1")
until = now() + 5
while now() < until and "unlink" not in (TMP / "trace").read_text():
    time.sleep(0.02)
print((TMP / "trace").read_text()[:200])
for node in "arden-1", "arden-0":
    healthy()
    kill(node)
    shutil.rmtree(CLUSTER / node / "data")
    start(node)
time.sleep(12)
session, lost = at(timeout=2), []
for path, data in files.items():
    if len(lost) < 2 and (got := attempt(lambda: session.get(path))) != data:
        lost.append((path, got))
check("files", not lost, f"{lost or 'all read'}; missing: {session.status()['missing']}")
verdict("every file")

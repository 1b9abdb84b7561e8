"""The operator runs `plait admin retire corvel` without `--force`, and takes ten seconds to answer its
question. Meanwhile a job at Corvel, which answers throughout, stores results that a slow link has not yet
carried. "If it answers and has unflushed data, that takes `--force`": either the command refuses, or Arden
gets the files. In the control the job writes before the command starts."""

import os
import pty
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, spawn, verdict

dev("up", "--sites", "arden,corvel", "--rtt", "20", "--mbit", "4")
files = {f"results/{k}": os.urandom(1 << 16) for k in range(400)}


def job():
    with at("corvel") as s:
        s.put_many(files)


if "control" in sys.argv:
    job()
keyboard, terminal = pty.openpty()
retire = spawn(
    ["plait", "admin", "retire", CLUSTER, "corvel"], stdin=terminal, stdout=terminal, stderr=terminal
)
time.sleep(5)
if "control" not in sys.argv:
    check("the command is asking (control)", retire.poll() is None, os.read(keyboard, 4096))
    job()
time.sleep(5)
print("unflushed at corvel:", at("corvel").status()["unflushed_bytes"])
os.write(keyboard, b"yes\n")
code = retire.wait(60)
print("retire exits", code, os.read(keyboard, 4096))
if code:
    check("retire", True, "refused")
else:
    time.sleep(10)
    found = attempt(lambda: {it.path for it in at("arden").list("results")})
    gone = len(files) if isinstance(found, Exception) else len(set(files) - found)
    check("Corvel's published files that are gone", not gone, f"{gone} of {len(files)}")

verdict("`retire` without `--force` to refuse a site that answers and has unflushed data")

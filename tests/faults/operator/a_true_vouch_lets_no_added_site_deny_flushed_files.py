"""Arden has a flushed file, and Dunmore is added over a slow link. Its `health` says that it "has restarted", and its disks are
current, so the operator vouches. Dunmore hears the others all along, and must give the file or refuse the read. In the control
nobody vouches."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, refused, run, up, verdict

up("--rtt", "10", sites="arden,brisk")
with at() as session:
    session.put("result", os.urandom(48 << 20))
    session.flush(120)
dev("up", "--mbit", "1")
dev("add", "dunmore")
run("plait", "admin", "apply", CLUSTER, check=True)
deadline = now() + 60
while " bytes" not in run("plait", "--config", config("dunmore"), "health").stderr:
    assert now() < deadline, "Dunmore does not say how much it lacks"
    time.sleep(0.3)
if "control" not in sys.argv:
    done = run("plait", "admin", "vouch", CLUSTER, "dunmore")
    print(done.returncode, done.stdout, done.stderr)
got = attempt(lambda: at("dunmore", timeout=10).exists("result"))
check("whether the flushed file exists at Dunmore", refused(got) or got, repr(got))
verdict("the file, or a refusal")

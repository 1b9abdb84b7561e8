"""A job's write is refused at the quota. It sees the error, and makes room with `rm -rf` of an old tree that
has empty files and directories. Deletes go on at a quota, so the tree must go. In the control the job writes
nothing first."""

import sys
import time

from rig import CLUSTER, MNT, at, check, run, up, verdict


def job(script):
    return run("plait", "run", "c", MNT, "--", "sh", "-c", f"cd {MNT}; {script}")


up()
made = job("mkdir -p old/empty; touch old/a old/z; head -c 1M /dev/urandom > old/m")
check("the tree (control)", made.returncode == 0, made.stderr)
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "2MiB", check=True)
time.sleep(1)
write = "true" if "control" in sys.argv else "head -c 8M /dev/urandom > big"
job(f"{write}; rm -rf old")
left = [it.path for it in at().list(recursive=True) if it.path.startswith("old")]
check("what is left of the tree", not left, left)
verdict("no tree")

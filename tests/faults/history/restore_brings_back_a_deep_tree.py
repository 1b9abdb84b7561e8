"""`restore` must bring back files that each lie below 33 directories of their own. In the control those are 3."""

import datetime
import sys
import time

from rig import at, check, run, up, verdict

up()
names = [f"d/{k}/" + "x/" * (2 if "control" in sys.argv else 32) + "f" for k in range(300)]
with at() as s:
    s.put_many((name, b"x") for name in names)
time.sleep(0.5)
then = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.5)
run("plait", "rm", "-r", "c/d", check=True)

done = run("plait", "restore", "c/d", "--at", then)
back = sum(stat is not None for stat in at().stat_many(names))
check("the restore", not done.returncode and back == len(names), f"{back} files are back; {done.stderr}")
verdict("all 300 files")

"""Restoring one file must neither open nor backdate a directory above it that is in use again.

The control restores a file of another directory.
"""

import datetime
import sys
import time

from rig import TMP, at, check, run, sh, up, verdict

up()
sh("mkdir out; echo 1 > out/old; chmod 777 out; touch -d 2020-01-01 out", cwd=TMP, check=True)
for name in ["out", "other"]:
    run("plait", "cp", "-r", TMP / "out", f"plait://c/{name}", check=True)
time.sleep(0.5)
then = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.5)
for name in ["out", "other"]:
    run("plait", "rm", "-r", f"c/{name}", check=True)
with at() as s:
    s.put("out/new", b"a second run")
    before = s.stat("out")

run("plait", "restore", "c/other/old" if "control" in sys.argv else "c/out/old", "--at", then, check=True)
after = at().stat("out")
check("the mode", not after.mode & ~before.mode, f"{before.mode:o}, then {after.mode:o}")
check("the mtime", after.mtime >= before.mtime, f"{before.mtime}, then {after.mtime}")
verdict("the directory to be no more open and no older")

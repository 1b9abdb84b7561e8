"""Two restores of one tree at once must not say that files have changed. The control runs one after the other."""

import datetime
import subprocess
import sys
import time

from rig import at, check, run, spawn, up, verdict

up()
names = [f"d/{k}" for k in range(3000)]
with at() as s:
    s.put_many((name, b"x") for name in names)
time.sleep(0.5)
then = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.5)
run("plait", "rm", "-r", "c/d", check=True)

restores = []
for _ in range(2):
    restores.append(spawn(["plait", "restore", "c/d", "--at", then], stderr=subprocess.PIPE, text=True))
    if "control" in sys.argv:
        restores[-1].wait()
said = [it.communicate()[1] for it in restores]
with at() as s:
    check("the tree is back (control)", all(s.stat_many(names)), said)
check("what they say", not any("have changed" in it for it in said), said)
verdict("no file to be called changed")

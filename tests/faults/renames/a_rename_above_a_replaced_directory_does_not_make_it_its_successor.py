"""A job works in `run/work`. Another mount moves that aside, makes it again and writes a result there. The job's own mount
then renames `run`. The job writes its own result by a relative name, which must not reach the new directory. Control: the
other mount renames `run`."""

import os
import subprocess
import sys
import time

from rig import TMP, check, mount, sh, spawn, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "run/work").mkdir(parents=True)
job = spawn(
    ["sh", "-c", "echo; read go; echo stale > out"],
    cwd=mine / "run/work",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
job.stdout.readline()

sh("mv run/work run/old && mkdir run/work && echo new > run/work/out", cwd=other, check=True)
time.sleep(1)
top = other if CONTROL else mine
os.rename(top / "run", top / "run2")

job.communicate(b"\n", 60)
got = (other / "run2/work/out").read_text()
check("the new directory's file", got == "new\n", f"{got!r}; the old job's exit code is {job.returncode}")
verdict("the old job to fail, and the new file to stay")

"""A job works in a directory that `mkdir` made. A retry runs `plait rm -r` on it, and later `plait put`s a result below the
same name. The old job then writes its own result by a relative name. That must fail. Control: the retry uses a mount."""

import subprocess
import sys
import time

from rig import TMP, check, mount, sh, spawn, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "work").mkdir()
script = ["sh", "-c", "echo; read go; echo stale > out"]
job = spawn(script, cwd=mine / "work", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
job.stdout.readline()
if "control" in sys.argv:
    sh("rm -r work && sleep 1 && mkdir work && echo new > work/out", cwd=other, check=True)
else:
    sh("plait rm -r c/work && sleep 1 && echo new | plait put - c/work/out", check=True)
time.sleep(1)
job.communicate(b"\n", 60)
got = (other / "work/out").read_text()
check("the new directory's file", got == "new\n", f"{got!r}; the old job's exit code is {job.returncode}")
verdict("the old job to fail, and the new file to stay")

"""A job works in a directory that is still empty. Another mount renames a finished one over it, with `mv -T`. The job then
writes its own result by a relative name. That must fail. Control: the other mount first removes the empty one."""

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

sh("mkdir done && echo new > done/out", cwd=other, check=True)
sh(("rmdir run/work && " if CONTROL else "") + "mv -T done run/work", cwd=other, check=True)
time.sleep(1)

job.communicate(b"\n", 60)
got = (other / "run/work/out").read_text()
check("the new directory's file", got == "new\n", f"{got!r}; the old job's exit code is {job.returncode}")
verdict("the old job to fail, and the new file to stay")

"""A long job works in a directory. Another mount removes that, makes it again and writes a result there. The job makes no
call until the retention window has passed and the delete is freed, and then writes its own result by a relative name.
That must fail. Control: it writes at once."""

import subprocess
import sys
import time

from rig import TMP, check, mount, sh, spawn, up, verdict

CONTROL = "control" in sys.argv
up("--retention", "2s", nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "run/work").mkdir(parents=True)
job = spawn(
    ["sh", "-c", "echo; read go; echo stale > out"],
    cwd=mine / "run/work",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
job.stdout.readline()

sh("rm -r run/work && mkdir run/work && echo new > run/work/out", cwd=other, check=True)
time.sleep(0 if CONTROL else 75)

job.communicate(b"\n", 60)
got = (other / "run/work/out").read_text()
check("the new directory's file", got == "new\n", f"{got!r}; the old job's exit code is {job.returncode}")
verdict("the old job to fail, and the new file to stay")

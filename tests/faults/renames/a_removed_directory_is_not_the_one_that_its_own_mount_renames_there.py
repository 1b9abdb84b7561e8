"""A job sits in `run/sample` in a standing mount. `plait rm -r` removes `run`, and a Python step writes
`staging/sample/result`. Another program in the job's mount runs `mv staging run`. The job's directory is
gone, so its write of `result` must fail, and spare the new file. In the control `plait mv` makes the
rename."""

import subprocess
import sys
import time

from rig import at, check, mount, run, sh, spawn, up, verdict

up()
top = mount("c")
(top / "run/sample").mkdir(parents=True)
job = spawn(["sh", "-c", "read go; echo stale > result"], cwd=top / "run/sample", stdin=subprocess.PIPE)
time.sleep(1)

run("plait", "rm", "-r", "c/run", check=True)
with at() as s:
    s.put("staging/sample/result", b"new\n")
time.sleep(1)
sh("plait mv c/staging c/run" if "control" in sys.argv else "mv staging run", cwd=top, check=True)
time.sleep(1)
job.communicate(b"\n")
time.sleep(1)
left = at().get("run/sample/result")
check("the new run's result", left == b"new\n", f"{left}, and the old job exits with {job.returncode}")

verdict("the new file's bytes")

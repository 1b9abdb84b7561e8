"""A mount does `ln data log` and a job there opens `log` for appending. Another mount at the site runs `touch log`. After
an `ls -l`, the job appends a line and closes. The line must be in `log`, or a call must fail. Control: the job's own mount touches it."""

import sys
import time

from rig import TMP, attempt, check, mount, refused, sh, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
sh("echo old > data && ln data log", cwd=mine, check=True)
log = open(mine / "log", "a")
sh("touch log", cwd=mine if "control" in sys.argv else other, check=True)
time.sleep(1)
sh("ls -l", cwd=mine, check=True)
outcome = attempt(lambda: (log.write("line\n"), log.close()))
got = {path.name: path.read_text() for path in sorted(other.iterdir())}
check("the files", refused(outcome) or got["log"] == "old\nline\n", got)
verdict("the line in log, or an error")

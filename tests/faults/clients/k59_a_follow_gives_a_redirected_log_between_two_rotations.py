"""Three jobs in a mount each run `job > log`, and the log is renamed after each. A follower is busy during the second job, for
far less than the retention window. It must still give that job's lines, or raise. The control's jobs use `>>`."""

import sys
import time

from rig import at, attempt, check, mount, refused, sh, up, verdict

REDIRECT = ">>" if "control" in sys.argv else ">"
up()
top = mount("c")


def job(number):
    sh(f"(echo job {number} begins; sleep 1.5; echo job {number} ends) {REDIRECT} log", cwd=top, check=True)


job(1)
follower = at().follow("log", timeout=3)
given = next(follower)
for number in 2, 3:
    sh(f"mv log log.{number - 1}", cwd=top, check=True)
    job(number)
time.sleep(1)
check("the second job's log (control)", at().get("log.2").count(b"job 2") == 2, at().get("log.2"))
rest = attempt(lambda: b"".join(follower))
check(
    "what the follower gave",
    refused(rest) or rest.count(b"job 2") == 2,
    rest if refused(rest) else given + rest,
)

verdict("the lines of all three jobs, or an error")

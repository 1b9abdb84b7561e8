"""A job appends to a log and syncs. Another writer renames the log, appends to a new one, and renames that
too. Every line is in a rotated log, so the status must list none as void, and the job must succeed."""

from jobs import Job
from rig import at, check, up, verdict

up()
session = at()
session.put("log", b"head ")
session.publish()
job = Job("log", "os.O_WRONLY | os.O_APPEND")
job.do("os.write(fd, b'first'); os.fsync(fd)")
session.rename("log", "log.1")
session.append("log", b"second")
session.rename("log", "log.2")
session.publish()
files = {it.path: session.get(it.path) for it in session.list()}
check("the logs (control)", files == {"log.1": b"head first", "log.2": b"second"}, files)
check("listed as void", (voided := session.status()["voided"]) == [], voided)
check("the exit code", (code := job.close()) == 0, code)
verdict("no saved write to pass for void")

"""A job replaces a flushed file and reads its new version back. Arden's disks then go back to a backup before
the slow link has carried that version, and the operator declares what `plait status` lists lost, as the
manual says. The job's session lives on. It reads its own writes and its views never go backward, or else the
read fails: so it must get its new version or an error, never the old bytes. In the control the job flushes
first."""

import os
import sys
import time

from _rollback import roll_back, set_up
from rig import at, attempt, check, plait, refused, verdict

set_up("state", b"old")

job, new = at(timeout=10), os.urandom(5 << 20)
job.put("state", new)
job.put("result", b"42")
job.publish()
check("the job reads its writes (control)", job.get_many(["state", "result"]) == [new, b"42"], "yes")
job.flush(timeout=90) if "control" in sys.argv else time.sleep(2)
roll_back(declares="control" not in sys.argv)
got = attempt(lambda: job.get("state"))
is_told = refused(got) and not isinstance(got, plait.NotFoundError)
check(
    "the job's next read of the file that it wrote",
    is_told or got == new,
    "its new version" if got == new else repr(got)[:200],
)
got = attempt(lambda: job.exists("result"))
check("whether its result exists", got is not False, got)

verdict("a session to read its own writes, or fail")

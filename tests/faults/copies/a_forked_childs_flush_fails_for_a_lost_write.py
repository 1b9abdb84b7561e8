"""A job writes a result. Arden's disks go back to a backup before the slow link has carried it, and the
operator declares what `plait status` lists lost. The job then forks a worker, whose session carries on from
the parent's. The worker writes the marker `done` and flushes. A flush covers all that the session has written
and seen, so it must fail, as the parent's does, or the result must be at Brisk. In the control the parent
does the same itself."""

import os
import sys
import time

from _rollback import roll_back, set_up
from rig import at, attempt, check, parallel, refused, verdict

set_up("readme", b"x")

job, result = at(timeout=10), os.urandom(5 << 20)
job.put("result", result)
job.publish()
time.sleep(2)
roll_back()


def finish(_):
    outcome = attempt(lambda: (job.put("done", b""), job.flush(timeout=15)))
    return repr(outcome) if refused(outcome) else None


error = finish(0) if "control" in sys.argv else parallel(finish, 1)[0]
time.sleep(3)
there = attempt(lambda: at("brisk").get("result"))
check(
    "the flush",
    error or there == result,
    error or f"succeeded, and the result at Brisk is {repr(there)[:60]}",
)

verdict("a flush not to report as saved what is lost")

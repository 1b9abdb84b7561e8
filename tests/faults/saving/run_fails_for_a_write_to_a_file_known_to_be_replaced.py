"""A job has a file open for appending, and another process replaces it. The job lists its directory with `ls -l`, then writes a line
and, as scripts do, ignores the error. `close` and `plait run` must fail, as they do in the control, which does not list."""

import sys

from _void_job import replace_under_a_job
from rig import MNT, verdict

look = "true" if "control" in sys.argv else f"ls -l {MNT}"
replace_under_a_job(f"{look}; echo result >&3; echo done")
verdict("a failure without a token")

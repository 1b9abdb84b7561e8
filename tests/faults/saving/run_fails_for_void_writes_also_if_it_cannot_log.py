"""A job's standard error is on a full disk. It writes through an open file that another process has replaced, so the write is void.
`plait run` must fail and leave no token. In the control its standard error works."""

import subprocess
import sys

from _void_job import replace_under_a_job
from rig import verdict

log = subprocess.DEVNULL if "control" in sys.argv else open("/dev/full", "w")
replace_under_a_job("echo result >&3", stderr=log)
verdict("a failure without a token")

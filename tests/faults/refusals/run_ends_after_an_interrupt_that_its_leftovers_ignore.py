"""A job script starts a helper in the background, and `plait run` gets SIGINT from a program such as
`timeout -s INT`. The shell dies of it. A shell's background processes ignore SIGINT, yet the run must end.
The control sends SIGTERM."""

import contextlib
import os
import signal
import subprocess
import sys

from rig import MNT, check, spawn, up, verdict

up()
signal.signal(signal.SIGINT, signal.default_int_handler)
job = spawn(["plait", "run", "c", MNT, "--", "sh", "-c", "sleep 60 & echo $!; wait"], stdout=subprocess.PIPE)
helper = int(job.stdout.readline())
job.send_signal(signal.SIGTERM if "control" in sys.argv else signal.SIGINT)
with contextlib.suppress(subprocess.TimeoutExpired):
    job.wait(20)
check("the exit code after 20 s", job.returncode is not None, job.returncode)
with contextlib.suppress(ProcessLookupError):
    os.kill(helper, signal.SIGKILL)
verdict("an end")

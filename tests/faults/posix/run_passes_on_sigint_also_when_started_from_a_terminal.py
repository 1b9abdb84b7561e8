"""A user starts `plait run` from a terminal, and later sends it `kill -INT` from elsewhere. The command must
get the signal. Control: the standard input is no terminal."""

import os
import signal
import subprocess
import sys
import threading

from rig import TMP, check, leave, spawn, timed, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up()
(work := TMP / "work").mkdir()
_, terminal = os.openpty()
signal.signal(signal.SIGINT, signal.default_int_handler)
command = ["plait", "run", "c", work, "--", "sh", "-c", "echo started; exec sleep 10"]
job = spawn(command, stdin=subprocess.DEVNULL if CONTROL else terminal, stdout=subprocess.PIPE)
job.stdout.readline()
job.send_signal(signal.SIGINT)
seconds, code = timed(lambda: job.wait(60))
check("the exit code", code == 130, f"{code} after {seconds:.0f} s")
verdict("130")

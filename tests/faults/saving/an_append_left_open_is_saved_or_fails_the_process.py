"""A process writes a line to a file in fsspec's mode "a", and ends without closing it, while a daemon thread runs.
The line must be saved, or the process must warn and fail, as it does in mode "w".
Control: mode "w"."""

import sys
import time

from rig import at, attempt, check, run, up, verdict

up(nodes=3)
MODE = "w" if "control" in sys.argv else "a"
START = "import fsspec, sys, threading, time\nfs = fsspec.filesystem('plait')\n"
MAIN = """
def heartbeat():
    while True:
        time.sleep(1)
threading.Thread(target=heartbeat, daemon=True).start()
log = fs.open("c/main", sys.argv[1])
log.write("result")
"""
job = run(sys.executable, "-c", START + MAIN, MODE)
time.sleep(1)
got = attempt(lambda: at().get("main"))
is_told = job.returncode != 0 and job.stderr
check("a file left open", got == b"result" or is_told, f"{got!r}, exit code {job.returncode}, {job.stderr!r}")
verdict("the line, or a warning and a failure")

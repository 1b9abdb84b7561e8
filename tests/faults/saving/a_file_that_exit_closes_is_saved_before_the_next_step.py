"""A step appends to its standard output, a file in a mount, and exits 0, which closes the file. The site is
paused for three seconds at that moment, far less than `--timeout`. Once the step has ended, the next step, in
another mount at the site, renames the file and reads it. It must have the first step's line, unless a call
fails. Control: the step calls `close` before it exits."""

import os
import signal
import subprocess
import sys
import threading
import time

from rig import TMP, A, attempt, check, leave, mount, pid_of, refused, run, spawn, timed, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

STEP = (
    "import os, sys; os.write(2, b'!'); sys.stdin.readline(); os.write(1, b'result\\n')"
    + "; os.close(1)" * CONTROL
)
up(nodes=3)
one, two = (mount("c", TMP / name) for name in "ab")
lacking, waits = [], []
for k in range(8 if CONTROL else 30):
    (one / f"{k}").write_text("header\n")
    command = ["sh", "-c", 'exec "$@" >> "$0"', one / f"{k}", sys.executable, "-c", STEP]
    step = spawn(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    step.stderr.read(1)
    for node in A:
        os.kill(pid_of(node), signal.SIGSTOP)
    resume = threading.Timer(3, lambda: [os.kill(pid_of(node), signal.SIGCONT) for node in A])
    resume.start()
    step.stdin.close()
    seconds, code = timed(step.wait)
    waits.append(round(seconds, 1))
    if code == 0 and not refused(attempt(lambda: os.rename(two / f"{k}", two / f"{k}.done"))):
        found = attempt((two / f"{k}.done").read_text)
        lacking += [k] * (not refused(found) and "result" not in found)
    resume.join()
    run("plait", "health", "--strict", "--wait", "20")
    if len(lacking) == 2:
        break
time.sleep(1)
lost = [k for k in lacking if not any("result" in file.read_text() for file in two.glob(f"{k}*"))]
check(
    "files without the line",
    not lacking,
    f"{len(lacking)} of {len(waits)}, {len(lost)} for good; the steps ended after {max(waits)} s",
)
verdict("none")

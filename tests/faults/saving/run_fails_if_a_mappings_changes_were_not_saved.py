"""A job under `plait run` fills a mapped file of 4 MiB with numbers and unmaps it, as `numpy.memmap` does.
Meanwhile the site is silent for a little longer than `--timeout`, and then returns. Exit code 0 means that
the output is saved: the file must then have all the changes. Control: the site is never silent."""

import os
import signal
import subprocess
import sys
import threading
import time

from rig import TMP, A, at, check, leave, mount, pid_of, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

SIZE = 4 << 20
JOB = f"""
import mmap, sys
with open(sys.argv[1], "r+b") as file:
    mapping = mmap.mmap(file.fileno(), {SIZE})
mapping[:] = (7).to_bytes(4, "little") * {SIZE // 4}
print("filled", flush=True)
sys.stdin.readline()
mapping.close()
"""
up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
with open(other / "array", "wb") as file:
    file.truncate(SIZE)
command = ["plait", "run", "--timeout", "5", "c", work, "--", sys.executable, "-c", JOB, work / "array"]
job = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
assert job.stdout.readline() == b"filled\n"
silent = [] if CONTROL else [pid_of(node) for node in A]
for node in silent:
    os.kill(node, signal.SIGSTOP)
job.stdin.write(b"\n")
time.sleep(7 if silent else 0)
for node in silent:
    os.kill(node, signal.SIGCONT)
code = job.wait(120)
time.sleep(2)
with at() as session:
    saved = session.get("array").count(7)
check("the output", code != 0 or saved == SIZE // 4, f"exit code {code}, with {saved} of {SIZE // 4} numbers")
verdict("all the numbers, or a failure")

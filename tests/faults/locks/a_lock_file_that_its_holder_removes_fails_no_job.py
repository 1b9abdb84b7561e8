"""Three jobs take turns by the usual lock file: open with O_CREAT, flock, check that it is still there,
unlink, close. Nobody writes a byte, and nothing fails. Every close must succeed, and every `plait run`
exit with 0. In the control the file stays."""

import subprocess
import sys

from rig import TMP, at, check, spawn, up, verdict

JOB = """
import contextlib, fcntl, os, sys, time
stale, end = 0, time.monotonic() + 6
while time.monotonic() < end:
    fd = os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(fd, fcntl.LOCK_EX)
    with contextlib.suppress(FileNotFoundError):
        if os.fstat(fd).st_ino == os.stat(sys.argv[1] + "/lock").st_ino and "control" not in sys.argv:
            time.sleep(0.003)
            os.unlink(sys.argv[1] + "/lock")
    try:
        os.close(fd)
    except OSError:
        stale += 1
    time.sleep(0.01)
print(stale)
"""
up(nodes=3)
with at() as session:
    session.put("x", b"")
jobs = []
for name in "abc":
    (place := TMP / name).mkdir()
    command = ["plait", "run", "c", place, "--", sys.executable, "-c", JOB, place, *sys.argv[1:]]
    jobs.append(spawn(command, stdout=subprocess.PIPE, text=True))
stale = [int(job.communicate(timeout=25)[0]) for job in jobs]
check("failed closes", not any(stale), stale)
check("exit codes", not any(codes := [job.returncode for job in jobs]), codes)
verdict("jobs that share a lock file to succeed")

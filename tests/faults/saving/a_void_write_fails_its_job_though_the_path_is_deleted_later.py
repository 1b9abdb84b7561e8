"""A job at Arden has `out` open. During a partition Brisk replaces `out`, and after that the job writes
and syncs, so its write is void. Brisk then removes its own file. After the heal the job closes. If the
status lists a void write, `close` or `plait run` must fail. In the control Brisk removes nothing."""

import subprocess
import sys
import time

from rig import MNT, at, check, dev, spawn, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk")
with at() as session:
    session.put("out", b"")
    session.flush()
    brisk = at("brisk")
    brisk.wait_for(session.token())
JOB = """
import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); print(flush=True); input()
os.write(fd, b"result"); os.fsync(fd); print(flush=True); input()
os.close(fd)
"""
command = ["plait", "run", "c", MNT, "--", sys.executable, "-c", JOB, MNT / "out"]
job = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job.stdout.readline()
dev("partition", "arden", "brisk")
brisk.put("out", b"another file")
time.sleep(1.5)
job.stdin.write(b"\n")
job.stdout.readline()
time.sleep(1.5)
if "control" not in sys.argv:
    brisk.delete("out")
dev("heal")
brisk.flush(30)
at().wait_for(brisk.token())
time.sleep(2)
job.stdin.write(b"\n")
code, voided = job.wait(60), at().status()["voided"]
check("the job's exit code", code != 0 or not voided, f"{code}, with void writes {voided}")
verdict("a void write to fail the exit code")

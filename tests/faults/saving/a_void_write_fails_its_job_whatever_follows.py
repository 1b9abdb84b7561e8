"""Jobs at Arden have files open. During a partition Brisk replaces them, and after that each job writes
and syncs, so its write is void. Brisk then removes its own files. After the heal the jobs close. If the
status lists a void write, `close` or `plait run` must fail. `emptied` is replaced by `>` in a mount, and
closed soon. `late` is replaced by a put, and closed after the retention window. In the control Brisk
removes nothing."""

import subprocess
import sys
import time

from rig import TMP, at, check, dev, mount, spawn, up, verdict

up("--rtt", "20", "--threads", "1", "--retention", "2s", sites="arden,brisk")
JOB = """
import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY); print(flush=True); input()
os.write(fd, b"result"); os.fsync(fd); print(flush=True); input()
os.close(fd)
"""
arden, brisk, jobs = at(), at("brisk"), {}
for name in "emptied", "late":
    arden.put(name, b"x")
    arden.flush()
    (place := TMP / name).mkdir()
    command = ["plait", "run", "c", place, "--", sys.executable, "-c", JOB, place / name]
    jobs[name] = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    jobs[name].stdout.readline()
brisk.wait_for(arden.token())
there = mount("c", site="brisk")
dev("partition", "arden", "brisk")
(there / "emptied").write_text("another file")
brisk.put("late", b"another file")
time.sleep(1.5)
for job in jobs.values():
    job.stdin.write(b"\n")
    job.stdout.readline()
time.sleep(1.5)
if "control" not in sys.argv:
    brisk.delete_many(list(jobs))
dev("heal")
brisk.flush(30)
arden.wait_for(brisk.token())
for name, ticks in ("emptied", 10), ("late", 170):
    for _ in range(ticks):
        arden.put("other", b"x")
        time.sleep(0.1)
    jobs[name].stdin.write(b"\n")
    code = jobs[name].wait(60)
    is_void = any(it["path"] == name for it in arden.status()["voided"])
    check(name, code != 0 or not is_void, f"exit {code}, listed as void: {is_void}")
verdict("a void write to fail the exit code")

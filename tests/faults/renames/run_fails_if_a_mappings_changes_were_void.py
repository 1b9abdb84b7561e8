"""A job under `plait run` has a file mapped. Another mount at the site renames the file. Two seconds later,
when its own mount shows the rename, the job changes the mapping, unmaps it and exits 0. The change must be in
some file, or `plait run` must fail, as it does for other void writes. Control: no rename."""

import os
import subprocess
import sys
import threading
import time

from rig import TMP, at, check, leave, mount, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

JOB = """
import mmap, os, sys
with open(sys.argv[1], "r+b") as file:
    mapping = mmap.mmap(file.fileno(), 4096)
    print(mapping[0], flush=True)
    sys.stdin.readline()
    os.path.exists(sys.argv[1])
    mapping[:6] = b"result"
    mapping.close()
"""
up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
(other / "array").write_bytes(bytes(4096))
command = ["plait", "run", "c", work, "--", sys.executable, "-c", JOB, work / "array"]
job = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert job.stdout.readline() == b"0\n"
if not CONTROL:
    os.rename(other / "array", other / "moved")
time.sleep(2)
job.communicate(b"\n", timeout=120)
time.sleep(1)
with at() as session:
    files = {stat.path: session.get(stat.path)[:6] for stat in session.list("")}
check(
    "the output", job.returncode != 0 or b"result" in files.values(), f"exit code {job.returncode}, {files}"
)
verdict("the change, or a failure")

"""A job appends to `run/log`. Its mount makes a backup with `cp -al`, and later another mount makes one. Nobody else changes a
byte, a mode or an mtime, so the job must go on. Control: the second backup is `cp -a`."""

import os
import sys
import time

from rig import TMP, attempt, check, mount, refused, sh, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "run").mkdir()
log = os.open(mine / "run/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"1\n")
os.fsync(log)
sh("cp -al run monday", cwd=mine, check=True)
sh(f"cp -a{'' if 'control' in sys.argv else 'l'} run tuesday", cwd=other, check=True)
time.sleep(0.5)
sh("ls -l run", cwd=mine, check=True)
steps = [
    lambda: os.write(log, b"2\n"),
    lambda: os.fsync(log),
    lambda: os.write(log, b"3\n"),
    lambda: os.close(log),
]
outcomes = [attempt(step) for step in steps]
got = (other / "run/log").read_bytes()
check("the job's log", got == b"1\n2\n3\n" and not any(map(refused, outcomes)), f"{got!r} after {outcomes}")
verdict("the job to go on")

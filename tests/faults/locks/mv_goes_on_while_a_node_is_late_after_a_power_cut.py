# xfail
"""After a power cut two of three nodes come back. `mv` in a mount must work. `control`: all three come back."""

import os
import sys
import time

from rig import MNT, A, at, attempt, check, kill, mount, refused, run, start, timed, up, verdict

up(nodes=3)
s = at()
s.put("a", b"x"), s.put("b", b"x"), s.publish()
kill(*A)
start(*(A if "control" in sys.argv else A[:2]))
time.sleep(5)
mount("c")
plain = attempt(lambda: os.rename(MNT / "a", MNT / "a2"))
check("rename(2) (control)", not refused(plain), plain)
seconds, moved = timed(lambda: run("timeout", "-s", "KILL", "10", "mv", MNT / "b", MNT / "b2"))
check("mv", moved.returncode == 0, f"exit {moved.returncode} after {seconds:.1f} s {moved.stderr}")
verdict("mv to rename a file")

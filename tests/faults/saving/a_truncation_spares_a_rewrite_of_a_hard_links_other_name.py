"""A program has a file open that its mount has linked. Another mount saves the second name with `O_TRUNC`. The program's
`ftruncate` and `write` must fail and spare that, or else leave one whole version. In the control the first name is saved."""

import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up("--threads", "1", nodes=3)
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
for number in range(5):
    first, second = f"first{number}", f"second{number}"
    (one / first).write_text("old")
    os.link(one / first, one / second)
    file = os.open(one / first, os.O_RDWR)
    theirs = two / (first if "control" in sys.argv else second)
    theirs.write_text("saved")
    outcome = attempt(lambda: (os.ftruncate(file, 0), os.write(file, b"mine"), os.fsync(file)))
    closed = attempt(lambda: os.close(file))
    found = theirs.read_text()
    told = "an error" if refused(outcome) or refused(closed) else "no error"
    check(f"file {number}", found in ("saved", "mine"), f"{found!r} after {told}")
verdict("one whole version")

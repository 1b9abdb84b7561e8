"""A program has a file open while another mount saves it with `O_TRUNC`. Its very next call is `ftruncate`,
which must fail with `ESTALE` and leave the saved bytes. In the control it calls `stat` first."""

import errno
import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up(nodes=3)
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
for number, flags in enumerate([os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_TRUNC] * 3):
    name = str(number)
    (one / name).write_text("old")
    file = os.open(one / name, flags)
    os.fsync(file)
    (two / name).write_text("saved")
    if "control" in sys.argv:
        (one / name).stat()
    outcome = attempt(lambda: os.ftruncate(file, 0))
    attempt(lambda: os.close(file))
    found = (two / name).read_text()
    is_stale = refused(outcome) and outcome.errno == errno.ESTALE
    check(f"file {name}", is_stale and found == "saved", f"{found!r} after {outcome!r}")
verdict("ESTALE, and the saved bytes")

"""One mount makes `a` and links it as `b`. In a second mount a program opens `a` for reading. That mount then removes `a`,
appends to `b` and reads `b`. The program's next read must have the new line too, or fail.
Control: the second mount has called `stat` on `b` before the removal."""

import os

from _mounts import CONTROL, append, read, site_with_mounts
from rig import attempt, check, refused, verdict

one, two = site_with_mounts()
(one / "a").write_bytes(b"first\n")
os.link(one / "a", one / "b")
file = os.open(two / "a", os.O_RDONLY)
if CONTROL:
    os.stat(two / "b")
os.unlink(two / "a")
append(two / "b", b"second\n")
assert read(two / "b") == b"first\nsecond\n"
got = attempt(lambda: os.pread(file, 100, 0))
check("the open file", got == b"first\nsecond\n" or refused(got), got)
os.close(file)
verdict("both lines, or an error")

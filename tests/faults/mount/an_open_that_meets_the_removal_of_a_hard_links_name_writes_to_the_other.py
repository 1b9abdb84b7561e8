"""`a` and `b` are one file, linked by another mount. One thread opens `a`, appends and closes, while another thread in the same
mount removes `a`. If the append succeeds, `b` must have it. Control: the removal follows the append."""

import os

from _mounts import CONTROL, append, mount, race, read, rounds, site_with_mounts, unmount
from rig import check, verdict

one, two = site_with_mounts()
done, lost = 0, []
for k in rounds(5 if CONTROL else 60, lambda: len(lost) >= 5):
    a, b = f"{k}.a", f"{k}.b"
    (two / a).write_bytes(b"first\n")
    os.link(two / a, two / b)
    os.stat(one / a)
    if race(lambda: append(one / a, b"second\n"), lambda: os.unlink(one / a), spread=0.0003) == [None, None]:
        done += 1
        lost += [b] * (read(two / b) != b"first\nsecond\n")
code, fresh = unmount(one), mount("fresh")
count = sum(read(fresh / b) != b"first\nsecond\n" for b in lost)
check("closed appends that b lacks", not count, f"{count} of {done}; the mount exits with {code}")
verdict("none")

"""A program has `a` open. Another mount links it as `b`. The program writes, renames `a` to `c`, syncs and closes. No calls
overlap. If all succeed, `b` must have the write. Control: the program does not rename the file."""

import os

from _mounts import CONTROL, mount, read, rounds, site_with_mounts, unmount
from rig import attempt, check, refused, verdict

one, two = site_with_mounts()
done = []
for k in rounds(4):
    a, b, c = f"{k}.a", f"{k}.b", f"{k}.c"
    file = os.open(one / a, os.O_WRONLY | os.O_CREAT)
    os.write(file, b"first\n")
    os.fsync(file)
    os.link(two / a, two / b)
    calls = [
        lambda: os.write(file, b"second\n"),
        lambda: CONTROL or os.rename(one / a, one / c),
        lambda: os.fsync(file),
        lambda: os.close(file),
    ]
    if not any([refused(attempt(call)) for call in calls]):
        done.append(b)
codes, fresh = (unmount(one), unmount(two)), mount("fresh")
short = sum(read(fresh / b) != b"first\nsecond\n" for b in done)
check("links that lack a closed write", not short, f"{short} of {len(done)}; the mounts exit with {codes}")
verdict("none")

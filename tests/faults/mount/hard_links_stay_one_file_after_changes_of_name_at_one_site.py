"""`a` and `b` are one file. One mount links `b` as `d`, and then another mount of the site renames `a` to `c`, or the other way
round. No calls overlap. Then `b` is removed. An append to `c` must reach `d`, or fail. Variant: `overlap` (the rename and the link
start together). Control: a pause of 0.2 s lies between the two."""

import os
import sys
import time

from _mounts import CONTROL, append, read, rounds, site_with_mounts, together, unmount
from rig import at, attempt, check, refused, run, verdict

one, two = site_with_mounts()
parted, done = [], 0
for k in rounds(15 if CONTROL else 100, lambda: len(parted) >= 5):
    here, there = one / f"{k}", two / f"{k}"
    here.mkdir()
    (here / "a").write_bytes(b"first\n")
    os.link(here / "a", here / "b")
    calls = [lambda: os.rename(here / "a", here / "c"), lambda: os.link(there / "b", there / "d")]
    if "overlap" in sys.argv and not CONTROL:
        outcomes = together(*calls)
    else:
        outcomes = [attempt(calls[k % 2]), time.sleep(0.2 * CONTROL), attempt(calls[1 - k % 2])]
    if any(outcomes):
        continue
    os.unlink(there / "b")
    time.sleep(0.05)
    if not refused(attempt(lambda: append(here / "c", b"second\n"))):
        done += 1
        parted += [k] * (read(there / "d") != b"first\nsecond\n")
assert unmount(one) == 0 and unmount(two) == 0
with at() as session:
    pairs = [(session.get(f"{k}/c"), session.get(f"{k}/d")) for k in parted]
listed = run("plait", "conflicts", "c")
print("rounds:", parted, "plait conflicts:", listed.stdout, listed.stderr)
check("names that parted", not parted, f"{len(parted)} of {done} {pairs[:1]}")
verdict("none")

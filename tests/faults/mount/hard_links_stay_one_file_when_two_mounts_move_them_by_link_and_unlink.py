"""`a` and `b` are one file. One mount moves `a` to `c` by `link` and `unlink`. At the same time another mount of the site moves
`b` to `d` in that way. Later, an append to `c` must reach `d`, or fail. Control: the moves come one after another."""

import os
import time

from _mounts import CONTROL, append, race, read, rounds, site_with_mounts, unmount
from rig import at, attempt, check, refused, run, verdict

one, two = site_with_mounts()


def move(old, new):
    os.link(old, new)
    os.unlink(old)


parted, done = [], 0
for k in rounds(10 if CONTROL else 90, lambda: len(parted) >= 3):
    here, there = one / f"{k}", two / f"{k}"
    here.mkdir()
    (here / "a").write_bytes(b"first\n")
    os.link(here / "a", here / "b")
    if any(race(lambda: move(here / "a", here / "c"), lambda: move(there / "b", there / "d"))):
        continue
    time.sleep(0.05)
    if not refused(attempt(lambda: append(here / "c", b"second\n"))):
        done += 1
        parted += [k] * (read(there / "d") != b"first\nsecond\n")
assert unmount(one) == 0 and unmount(two) == 0
with at() as session:
    pairs = [(session.get(f"{k}/c"), session.get(f"{k}/d")) for k in parted]
print("rounds:", parted, "plait conflicts:", run("plait", "conflicts", "c").stdout)
check("names that parted", not parted, f"{len(parted)} of {done} {pairs[:1]}")
verdict("none")

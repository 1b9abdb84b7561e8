"""One mount makes `a` and links it as `b`. A second mount lists the directory, and calls `stat` on `a` and on `b`. The listing's
number for `b` must be that of `stat`. Then the kernel forgets its unused names, as it does when memory is short; a remount brings
that about. `b` must keep its number. Control: `b` is a copy."""

import os
import time

from _mounts import CONTROL, site_with_mounts
from rig import check, run, verdict

one, two = site_with_mounts()
(one / "d").mkdir()
(one / "d/a").write_bytes(b"x")
(one / "d/b").write_bytes(b"x") if CONTROL else os.link(one / "d/a", one / "d/b")
listed = {entry.name: entry.inode() for entry in os.scandir(two / "d")}
before = {name: os.stat(two / "d" / name).st_ino for name in "ab"}
check("the listing and stat", listed == before, f"{listed} and {before}")
run("mount", "-i", "-o", "remount", two, check=True)
time.sleep(0.5)
after = {name: os.stat(two / "d" / name).st_ino for name in "ba"}
check("before and after the kernel forgot the names", before == after, f"{before} and {after}")
verdict("one number for each name throughout")

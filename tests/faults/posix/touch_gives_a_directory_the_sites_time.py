"""A mount runs on a machine whose clock is five hours behind. A program touches a directory and a link in it,
as workflow engines do with outputs. The manual says that an mtime comes from the site's clock, so neither may
be older than a file that was written before. Control: the machine's clock is right."""

import os
import sys
import time

from rig import MNT, check, spawn, up, verdict, wrong_clock

up()
process = spawn(
    ["plait", "mount", "c", MNT], env={**os.environ, **({} if "control" in sys.argv else wrong_clock("-5h"))}
)
while not os.path.ismount(MNT):
    assert process.poll() is None, "the mount did not start"
    time.sleep(0.05)
(MNT / "input").write_text("x")
(MNT / "directory").mkdir()
(MNT / "file").write_text("y")
(MNT / "link").symlink_to("file")
time.sleep(1)
for name in ("file", "directory", "link"):
    os.utime(MNT / name, follow_symlinks=False)
    lead = os.lstat(MNT / name).st_mtime - os.stat(MNT / "input").st_mtime
    check(f"the touched {name}", lead >= 0, f"{lead:+.0f} s from its input")
verdict("times from the site's clock")

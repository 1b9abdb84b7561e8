# also: removed; xfail
"""Brisk rotates `log` to `log.1`. A mount at Arden has not seen that, and renames a new file onto `log`. A program there still has
the old file open, appends a line and syncs it. That file lives on, so the line must be in some file, unless a call failed.
With `removed`, the mount removes `log` first."""

import os
import sys

from _mounts import mount, unmount
from rig import at, attempt, check, dev, refused, up, verdict

up(sites="arden,brisk")
top, brisk = mount("m"), at("brisk")
log = os.open(top / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"first\n")
brisk.wait_for(os.getxattr(top, "user.plait.token").decode())
dev("partition", "brisk")
brisk.rename("log", "log.1")
if "removed" in sys.argv:
    (top / "log").unlink()
(top / "new").write_bytes(b"new\n")
os.rename(top / "new", top / "log")
outcome = attempt(lambda: (os.write(log, b"synced\n"), os.fsync(log), os.close(log)))
token = os.getxattr(top, "user.plait.token").decode()
unmount(top)
dev("heal")
brisk.wait_for(token)
files = {it.path: brisk.get(it.path) for it in brisk.list()}
check("the new file (control)", files["log"] == b"new\n", files)
check("the synced line", refused(outcome) or any(b"synced" in it for it in files.values()), files)
verdict("the line in a file")

"""In a partition Brisk deletes a file. A job at Arden then locks it, and rewrites it with `>`, so it lives
on. Seven seconds after the delete has arrived, another mount renames it. Nobody else may get the lock
under the new name, unless the holder's file has ended. In the control Brisk deletes another file."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
holder, other, remote = mount("c", TMP / "a"), mount("c", TMP / "b"), at("brisk")
with at() as session:
    session.put_many({"state": b"old", "unused": b"old"})
    remote.wait_for(session.token())
dev("partition", "brisk")
remote.delete("unused" if "control" in sys.argv else "state")
time.sleep(0.2)
file = os.open(holder / "state", os.O_RDWR | os.O_APPEND)
fcntl.flock(file, fcntl.LOCK_EX)
(holder / "state").write_text("new ")
dev("heal")
for place in holder, other:
    os.getxattr(place, f"user.plait.after.{remote.token()}")
time.sleep(7)
goes_on = not refused(attempt(lambda: (os.write(file, b"holder"), os.fsync(file))))
os.rename(other / "state", other / "state.1")
second = attempt(lambda: fcntl.flock(os.open(other / "state.1", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
got = f"{second or 'granted'}, on {(other / 'state.1').read_bytes()}"
check("a second exclusive lock", refused(second) or not goes_on, got)
verdict("a lock to follow its file's rename")

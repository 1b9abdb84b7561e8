"""In a partition Brisk renames a file to `log`. At Arden a Python step then begins `log` with an append,
and a job in a mount opens and locks it. Seven seconds after the rename has arrived, another mount rotates
the log. Nobody else may get the lock under the new name, unless the holder's file has ended. In the
control the job itself creates the file. With `touch` another mount does."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
holder, other, remote = mount("c", TMP / "a"), mount("c", TMP / "b"), at("brisk")
dev("partition", "brisk")
remote.put("tmp", b"brisk\n")
remote.rename("tmp", "log")
time.sleep(0.1)
if "touch" in sys.argv:
    open(other / "log", "a").close()
elif "control" not in sys.argv:
    with at() as step:
        step.append("log", b"step\n")
file = os.open(holder / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
fcntl.flock(file, fcntl.LOCK_EX)
time.sleep(0.4)
dev("heal")
for place in holder, other:
    os.getxattr(place, f"user.plait.after.{remote.token()}")
time.sleep(7)
goes_on = not refused(attempt(lambda: (os.write(file, b"holder\n"), os.fsync(file))))
os.rename(other / "log", other / "log.1")
second = attempt(lambda: fcntl.flock(os.open(other / "log.1", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
got = f"{second or 'granted'}, on {(other / 'log.1').read_bytes()}"
check("a second exclusive lock", refused(second) or not goes_on, got)
verdict("a lock to follow its file's rename")

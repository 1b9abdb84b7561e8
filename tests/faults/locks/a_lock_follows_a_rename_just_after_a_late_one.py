# also: rewritten
# also: twice
"""In a partition Brisk renames a file to `log`. A job at Arden then creates `log` and locks it. As soon as the
rename has arrived, another mount rotates the log. Nobody else may get the lock under the new name. In the
control the rotation comes 4 s later. With `rewritten` the job empties a file that an earlier rename has
brought there. With `twice` the log is rotated again, by Python."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
holder, other, remote = mount("c", TMP / "a"), mount("c", TMP / "b"), at("brisk")
if "rewritten" in sys.argv:
    (holder / "old").touch()
    os.rename(holder / "old", holder / "log")
    remote.wait_for(os.getxattr(holder, "user.plait.token").decode())
dev("partition", "brisk")
remote.put("tmp", b"brisk")
remote.rename("tmp", "log")
time.sleep(0.1)
flags = os.O_TRUNC if "rewritten" in sys.argv else os.O_CREAT
fcntl.flock(os.open(holder / "log", os.O_RDWR | flags), fcntl.LOCK_EX)
time.sleep(0.4)
dev("heal")
os.getxattr(other, f"user.plait.after.{remote.token()}")
time.sleep(4 if "control" in sys.argv else 0)
os.rename(other / "log", other / ("log.0" if "twice" in sys.argv else "log.1"))
if "twice" in sys.argv:
    with at() as session:
        session.rename("log.0", "log.1")
        os.getxattr(other, f"user.plait.after.{session.token()}")
second = attempt(lambda: fcntl.flock(os.open(other / "log.1", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a second exclusive lock", refused(second), second or "granted")
verdict("a lock to follow its file's rename")

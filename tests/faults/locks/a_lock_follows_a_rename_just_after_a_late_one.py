# xfail sometimes
"""In a partition Brisk renames a file to `log`. A job at Arden then creates `log` and locks it. As soon as the
rename has arrived, another mount rotates the log. Nobody else may get the lock under the new name. In the
control the rotation comes 4 s later."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
holder, other, remote = mount("c", TMP / "a"), mount("c", TMP / "b"), at("brisk")
dev("partition", "brisk")
remote.put("tmp", b"brisk")
remote.rename("tmp", "log")
time.sleep(0.1)
fcntl.flock(os.open(holder / "log", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
time.sleep(0.4)
dev("heal")
os.getxattr(other, f"user.plait.after.{remote.token()}")
time.sleep(4 if "control" in sys.argv else 0)
os.rename(other / "log", other / "log.1")
second = attempt(lambda: fcntl.flock(os.open(other / "log.1", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a second exclusive lock", refused(second), second or "granted")
verdict("a lock to follow its file's rename")

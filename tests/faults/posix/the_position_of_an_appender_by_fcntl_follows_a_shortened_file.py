"""A program turns `O_APPEND` on with `F_SETFL`, as `fdopen(fd, "a")` does. Another mount shortens the file
under a lock. The program takes the lock and appends, and its position must be the file's end. Control: it
opens with `O_APPEND`."""

import fcntl
import os
import sys

from rig import TMP, check, mount, up, verdict

up()
one, two = mount("c", TMP / "one"), mount("c", TMP / "two")
log = os.open(one / "log", os.O_WRONLY | os.O_CREAT | (os.O_APPEND if "control" in sys.argv else 0))
fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
os.write(log, bytes(100))
os.fsync(log)
with open(two / "log", "r+b") as other:
    fcntl.flock(other, fcntl.LOCK_EX)
    other.truncate(3)
fcntl.flock(log, fcntl.LOCK_EX)
os.write(log, b"y")
position = os.lseek(log, 0, os.SEEK_CUR)
os.close(log)
check("the size (control)", (size := len((two / "log").read_bytes())) == 4, size)
check("the position", position == 4, position)
verdict("the position 4")

"""A log fills its site, and its writer gets ENOSPC. The user empties it in the mount, in each usual way. One must work, and make
room. In the control the user removes it."""

import os
import sys
import time

from rig import at, attempt, check, mount, now, refused, sh, up, verdict

up("--threads", "1", "--retention", "1s", "--space-limit", "64MiB")
top = mount("c")
file = os.open(top / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while not refused(error := attempt(lambda: (os.write(file, os.urandom(1 << 18)), os.fsync(file)))):
    pass
attempt(lambda: os.close(file))
check("the writer (control)", error.errno == 28, error)
ways = ["rm log"] if "control" in sys.argv else ["true > log", "truncate -s 0 log", "cp /dev/null log"]
codes = {way: sh(way, cwd=top).returncode for way in ways}
end = now() + 25
while refused(put := attempt(lambda: at().put("new", b"x"))) and now() < end:
    time.sleep(1)
check("a later put", not refused(put), f"{put or 'taken'}, after exit codes {codes}")
verdict("room")

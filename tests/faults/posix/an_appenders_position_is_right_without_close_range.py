"""The mount runs where `close_range` is missing, as before Linux 5.9; a seccomp filter on the case's own processes stands in for that.
Another mount shortens a log under a lock. An appender then takes the lock and appends, and its position must be the file's end.
Control: the call is there."""

import ctypes
import errno
import fcntl
import os
import struct
import sys
import threading

from rig import TMP, check, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up()
if not CONTROL:
    steps = [
        (0x20, 0, 0, 0),
        (0x15, 0, 1, 436),
        (0x06, 0, 0, 0x50000 | errno.ENOSYS),
        (0x06, 0, 0, 0x7FFF0000),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0
one, two = (mount("c", TMP / name) for name in "ab")
log = os.open(one / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, bytes(100))
os.fsync(log)
with open(two / "log", "r+b") as other:
    fcntl.flock(other, fcntl.LOCK_EX)
    other.truncate(3)
fcntl.flock(log, fcntl.LOCK_EX)
os.write(log, b"y")
position = os.lseek(log, 0, os.SEEK_CUR)
os.close(log)
check("the position", position == 4, position)
verdict("4")

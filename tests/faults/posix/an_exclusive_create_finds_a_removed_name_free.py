"""One mount removes a lock file. After that has returned, a program in another mount at the site creates it
with `O_EXCL`, by the system call `openat2`; on x86-64 by `open`, as programs on musl do. By close-to-open the
name is free, so that must succeed. Control: it uses `openat`."""

import ctypes
import errno
import os
import struct
import sys
import threading

from rig import TMP, check, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

libc, FLAGS = ctypes.CDLL(None, use_errno=True), os.O_WRONLY | os.O_CREAT | os.O_EXCL


def create(path):
    if CONTROL:
        return libc.openat(-100, path, FLAGS, 0o644)
    if os.uname().machine == "x86_64":
        return libc.syscall(2, path, FLAGS, 0o644)
    return libc.syscall(437, -100, path, struct.pack("QQQ", FLAGS, 0o644, 0), 24)


up(nodes=3)
one, two = (mount("c", TMP / name) for name in "ab")
taken = 0
for k in range(200):
    (one / f"{k}").touch()
    (two / f"{k}").read_bytes()
    (one / f"{k}").unlink()
    if (file := create(bytes(two / f"{k}"))) >= 0:
        os.close(file)
    taken += file < 0 and ctypes.get_errno() == errno.EEXIST
check("EEXIST for a name that had been removed", not taken, f"{taken} of 200")
verdict("none")

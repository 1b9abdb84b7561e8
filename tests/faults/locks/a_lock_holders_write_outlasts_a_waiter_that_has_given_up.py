"""Two mounts at one site open a lock file with O_TRUNC. The first has the lock, so the second closes the
file again. Only then does the holder write and close. If that succeeds, the file must have its bytes."""

import fcntl
import os

from rig import TMP, attempt, check, mount, refused, up, verdict

up()
here, there = (mount("c", TMP / name) for name in ("here", "there"))
lost = failed = 0
for number in range(100):
    name = f"lock{number}"
    holder = os.open(here / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    fcntl.flock(holder, fcntl.LOCK_EX)
    os.fsync(holder)
    os.close(os.open(there / name, os.O_WRONLY | os.O_TRUNC))
    os.write(holder, b"1234")
    if refused(attempt(lambda holder=holder: os.close(holder))):
        failed += 1
    else:
        lost += (there / name).read_bytes() != b"1234"
check("closes that failed", not failed, failed)
check("writes that were closed and are in no file", not lost, lost)
verdict("a holder's write to follow a waiter's truncation")

# also: ofd
"""A program takes `flock` on a file and closes it. After that `close` has returned, a program in another mount tries the lock without
waiting, as HDF5 and `flock -n` do. The first mount still has writes to an unrelated open file under way. In the control it
has none. With `ofd` the lock is F_OFD_SETLK."""

import fcntl
import os
import struct
import sys

from rig import TMP, check, mount, up, verdict

DATA = os.urandom(32 << 20)
up(nodes=3)
one, two = mount("c", TMP / "one"), mount("c", TMP / "two")
(one / "data.h5").touch()


def lock_and_close(root, flag, meanwhile=lambda: None):
    file = os.open(root / "data.h5", os.O_RDWR)
    try:
        if "ofd" in sys.argv:
            fcntl.fcntl(
                file,
                fcntl.F_OFD_SETLK if flag else fcntl.F_OFD_SETLKW,
                struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0),
            )
        else:
            fcntl.flock(file, fcntl.LOCK_EX | flag)
        meanwhile()
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(file)


refusals = 0
with open(one / "unrelated", "wb", 0) as unrelated:
    for _ in range(10):
        lock_and_close(one, 0, lambda: "control" in sys.argv or unrelated.write(DATA))
        refusals += not lock_and_close(two, fcntl.LOCK_NB)
# One refusal may be a stall of the machine.
check("a lock that nobody holds", refusals < 2, f"refused in {refusals} of 10 tries")

verdict("granted")

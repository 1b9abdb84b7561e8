"""Two programs in two mounts at one site update a file under `flock`. One has it open and waits for the lock,
while the holder saves it with `>`. The first then gets the lock, reads, empties the file with `ftruncate` and
writes the next value. It may get `ESTALE`, but the file must end with one of the two values. Control: both
use one mount."""

import fcntl
import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, mount, refused, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
one = mount("c", TMP / "a")
two = one if CONTROL else mount("c", TMP / "b")
(one / "state").write_text("1\n")
file = os.open(one / "state", os.O_RDWR)
run("flock", "state", "sh", "-c", "echo 2 > state; sync state", cwd=two, check=True)


def update():
    try:
        fcntl.flock(file, fcntl.LOCK_EX)
        value = int(os.pread(file, 100, 0))
        os.ftruncate(file, 0)
        os.pwrite(file, b"%d\n" % (value + 1), 0)
    finally:
        os.close(file)


outcome = attempt(update)
time.sleep(1)
found = at().get("state")
check("the file", found == b"3\n" or (refused(outcome) and found == b"2\n"), f"{found} after {outcome!r}")
verdict("b'3\\n', or an error and b'2\\n'")

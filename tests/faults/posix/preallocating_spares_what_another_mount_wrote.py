"""Two workers at one site fill one file. The first reserves all of it with `posix_fallocate`. Meanwhile the second, in another
mount, writes the last MiB and closes. Reserving space changes no byte, so that MiB must be whole. Control: both use a local disk."""

import os
import sys
import threading

from rig import TMP, check, forks, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

SIZE, PART = 256 << 20, 1 << 20
up(nodes=3)
one, two = (TMP, TMP) if CONTROL else (mount("c", TMP / name) for name in "ab")
(one / "out").touch()


def reserve():
    with open(one / "out", "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, SIZE)


first = forks.Process(target=reserve)
first.start()
while first.is_alive() and not (two / "out").stat().st_size:
    pass
with open(two / "out", "r+b") as file:
    file.seek(SIZE - PART)
    file.write(b"x" * PART)
first.join()
check("the first worker's exit code (control)", first.exitcode == 0, first.exitcode)
with open(two / "out", "rb") as file:
    file.seek(SIZE - PART)
    zeros = file.read().count(0)
check("zeros in the second worker's part", not zeros, zeros)
verdict("none")

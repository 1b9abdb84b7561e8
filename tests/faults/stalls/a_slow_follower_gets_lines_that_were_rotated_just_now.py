"""Two followers are busy for longer than the retention window. One's log then gets a line and is rotated, and it goes
on at once. That line is well within the window, so it must be given. The other's log was rotated at the start, so it
must give its last line or fail, and then go on. Control: the followers are not busy for long."""

import sys
import time

import plait
from rig import at, check, now, up, verdict

up("--retention", "2s", nodes=3)
time.sleep(8)
writer = at()


def rotate(name):
    writer.append(name, b"last\n")
    writer.rename(name, f"{name}.1")
    writer.append(name, b"new\n")
    writer.publish()


for name in "log", "early":
    writer.append(name, b"first\n")
writer.publish()
follower, other = (at().follow(name, timeout=2) for name in ("log", "early"))
got, others = next(follower), next(other)
rotate("early")
until = now() + (0.5 if "control" in sys.argv else 14)
while now() < until:
    writer.put("other", b"x")
    time.sleep(0.1)
rotate("log")
got += b"".join(follower)
check("the follower's lines", got == b"first\nlast\nnew\n", got)
try:
    others += next(other)
except plait.ExpiredError as error:
    print(error)
    others += b"failed\n"
others += b"".join(other)
check("the other's lines", others in (b"first\nlast\nnew\n", b"first\nfailed\nnew\n"), others)
verdict("first, last and new")

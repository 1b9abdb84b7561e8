"""While two sites are cut off from each other, one replaces a file. Two seconds later the other appends to it
by path, and then empties it through an open file in a mount. A twin file, which is not emptied, shows that
the append sorts after the put. So the file must end up empty, or, if the truncation is void, with the put and
the append. Control: no truncation."""

import os
import sys
import threading
import time

from rig import at, attempt, check, dev, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(sites="arden,brisk")
near = at()
near.put_many((name, b"old\n") for name in ("file", "twin"))
near.publish()
place, far = mount("c"), at("brisk", after=near.token())
dev("partition", "arden")
for name in ("file", "twin"):
    far.put(name, b"put\n")
far.publish()
time.sleep(2)
for name in ("file", "twin"):
    near.append(name, b"append\n")
near.publish()
time.sleep(1)
with open(place / "file", "r+b") as file:
    assert file.read() == b"old\nappend\n"
    if not CONTROL:
        attempt(lambda: file.truncate(0))
dev("heal")
for token in (near.token(), os.getxattr(place, "user.plait.token").decode()):
    far.wait_for(token, timeout=60)
check("the twin (control)", far.get("twin") == b"put\nappend\n", far.get("twin"))
check("the file", far.get("file") in (b"", b"put\nappend\n"), far.get("file"))
verdict("nothing, or the put and the append")

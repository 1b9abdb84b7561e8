"""In a partition Brisk appends to a log. Arden then appends too, and rotates it. Brisk's line stays under the
old name, and a lock on that file must not block the rotated one. In the control Brisk appends last."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
here, there = at(), at("brisk")
here.append("log", b"first\n")
here.flush()
there.wait_for(here.token())
dev("partition", "brisk")
for session in (here, there) if "control" in sys.argv else (there, here):
    session.append("log", f"{session.site}\n".encode())
    time.sleep(0.1)
here.rename("log", "log.1")
dev("heal")
there.flush()
here.wait_for(there.token())
here.publish()
place = mount("c", TMP / "a")
files = [os.open(place / name, os.O_RDWR) for name in ("log", "log.1")]
seen = [os.read(it, 99) for it in files]
check("two files (control)", seen == [b"brisk\n", b"first\narden\n"], seen)
fcntl.flock(files[0], fcntl.LOCK_EX)
second = attempt(lambda: fcntl.flock(files[1], fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a lock on the other file", not refused(second), second or "granted")
verdict("two files to have a lock each")

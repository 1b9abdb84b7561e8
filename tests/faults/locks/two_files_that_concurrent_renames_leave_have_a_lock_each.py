"""Two sites rename one file to two names at once, which leaves two files (G22). They then get different
contents. A lock on one must not block the other. In the control Brisk copies the file."""

import fcntl
import os
import sys

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
here, there = at(), at("brisk")
here.put("task", b"x")
here.flush()
there.wait_for(here.token())
dev("partition", "brisk")
here.rename("task", "one")
(there.copy if "control" in sys.argv else there.rename)("task", "two")
dev("heal")
there.flush()
here.wait_for(there.token())
here.publish()
place = mount("c", TMP / "a")
(place / "one").write_text("first")
(place / "two").write_text("second")
one, two = (os.open(place / name, os.O_RDWR) for name in ("one", "two"))
check("two files (control)", (seen := [os.read(it, 9) for it in (one, two)]) == [b"first", b"second"], seen)
fcntl.flock(one, fcntl.LOCK_EX)
second = attempt(lambda: fcntl.flock(two, fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a lock on the other file", not refused(second), second or "granted")
verdict("two files to have a lock each")

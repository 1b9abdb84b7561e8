"""In a partition, jobs at two sites begin one log with `>>`, Brisk first. A job at Arden locks it. After
the heal another mount at Arden rotates the log. Nobody else may get the lock under the new name. In the
control Brisk does not write."""

import fcntl
import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
with at() as session:
    session.put("x", b"")
    session.flush()
holder, other = mount("c", TMP / "a"), mount("c", TMP / "b")
remote = at("brisk")
dev("partition", "brisk")
if "control" not in sys.argv:
    remote.append("log", b"brisk\n")
time.sleep(0.2)
held = os.open(holder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
fcntl.flock(held, fcntl.LOCK_EX)
os.write(held, b"arden\n")
os.fsync(held)
time.sleep(3)
dev("heal")
remote.flush()
at().wait_for(remote.token())
time.sleep(3)
# It is still the holder's file.
os.write(held, b"again\n")
os.fsync(held)
check("one log (control)", (seen := (other / "log").read_bytes()).endswith(b"arden\nagain\n"), seen)
os.rename(other / "log", other / "log.1")
second = attempt(lambda: fcntl.flock(os.open(other / "log.1", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a second exclusive lock", refused(second), second or "granted")
verdict("a lock to follow its file's rename")

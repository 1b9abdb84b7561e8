"""Arden rotates a log and misses Brisk's line, which stays under the old name. A job at Arden locks that
file. Corvel has seen only Brisk's line, and has renamed the log too. When that arrives, nobody else may get
the lock under Corvel's name."""

import fcntl
import os
import time

from rig import TMP, at, attempt, check, dev, mount, refused, up, verdict

up("--rtt", "10", sites="arden,brisk,corvel", nodes=2)
arden, brisk, corvel = at(), at("brisk"), at("corvel")
arden.append("log", b"first\n")
arden.flush()
for session in brisk, corvel:
    session.wait_for(arden.token())
dev("partition", "arden")
brisk.append("log", b"brisk\n")
time.sleep(0.1)
corvel.wait_for(brisk.token())
arden.append("log", b"arden\n")
arden.rename("log", "log.1")
dev("partition", "corvel")
corvel.rename("log", "log.2")
corvel.publish()
renamed = corvel.token()
for node in "corvel-0", "corvel-1":
    dev("stop", node)
dev("heal")
arden.wait_for(brisk.token())
arden.publish()
holder, other = mount("c", TMP / "a"), mount("c", TMP / "b")
file = os.open(holder / "log", os.O_RDWR)
check("the file that stayed (control)", (seen := os.read(file, 99)) == b"brisk\n", seen)
fcntl.flock(file, fcntl.LOCK_EX)
for node in "corvel-0", "corvel-1":
    dev("start", node)
os.getxattr(other, f"user.plait.after.{renamed}")
second = attempt(lambda: fcntl.flock(os.open(other / "log.2", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB))
check("a second exclusive lock", refused(second), second or "granted")
verdict("a lock to follow its file's rename")

"""A mount makes a hard link, as `ln`, `cp -al` and `rsync --link-dest` do. Then a program there and one in
another mount at the site both lock the new name, by the same path. Exactly one must get an exclusive lock.
Control: the name is a copy."""

import fcntl
import os
import shutil
import sys
import threading

from rig import TMP, attempt, check, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
one, two = (mount("c", TMP / name) for name in "ab")
for name, lock in {"flock": fcntl.flock, "fcntl": fcntl.lockf}.items():
    (one / f"{name}.old").write_text("x")
    made = attempt(lambda: (shutil.copy if CONTROL else os.link)(one / f"{name}.old", one / name))
    if refused(made):
        check(f"link for {name}", True, made)
        continue
    files = [open(place / name, "r+") for place in (one, two)]
    holders = sum(not refused(attempt(lambda: lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB))) for file in files)
    check(f"holders of an exclusive {name} lock on one path", holders == 1, holders)
    for file in files:
        file.close()
verdict("one holder")

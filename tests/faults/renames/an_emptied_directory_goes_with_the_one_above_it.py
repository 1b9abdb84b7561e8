"""A program has the implicit directory `from/sub` open. Another session deletes its last file, and later renames `from`.
The program must not bring the old path back by making a name in its directory."""

import os
import time

from rig import at, attempt, check, mount, refused, up, verdict

up(nodes=3)
session = at()
session.put("first", b"")
session.publish()
place = mount("c")

for top, pause in enumerate([0, 0.1, 0.5, 1]):
    session.put_many({f"{top}/from/sub/task": b"", f"{top}/from/other": b""})
    os.getxattr(place, f"user.plait.after.{session.token()}")
    inside = os.open(place / f"{top}/from/sub", os.O_RDONLY)
    session.delete(f"{top}/from/sub/task")
    os.getxattr(place, f"user.plait.after.{session.token()}")
    for _ in range(3):
        assert not os.listdir(inside) and not (place / f"{top}/from/sub/new").exists()
        time.sleep(0.1)
    session.rename(f"{top}/from", f"{top}/to")
    time.sleep(pause)
    outcome = attempt(lambda: os.mkdir("new", dir_fd=inside))
    check(f"mkdir {pause} s after the rename", refused(outcome), outcome)

verdict("no name to be made below a directory that has been renamed")

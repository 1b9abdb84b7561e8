"""A directory exists through the files that Python put in it. While two sites are cut off from each other, a
mount at one gives it mode 700 and an extended attribute. A mount at the other then removes one of its files,
and sets nothing. After the heal the directory must have that mode and attribute. Control: the directory was
made with `mkdir`."""

import os
import sys
import threading
import time

from rig import TMP, at, check, dev, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv


def catch_up(place, other):
    os.getxattr(place, "user.plait.after." + os.getxattr(other, "user.plait.token").decode())


up(sites="arden,brisk")
near, far = mount("c", TMP / "near"), mount("c", TMP / "far", site="brisk")
if CONTROL:
    (near / "cohort").mkdir()
with at() as session:
    session.put_many((f"cohort/{name}", b"x") for name in ("kept", "scratch"))
    token = session.token()
for place in (near, far):
    os.getxattr(place, f"user.plait.after.{token}")
dev("partition", "arden")
os.chmod(far / "cohort", 0o700)
os.setxattr(far / "cohort", "user.consent", b"withdrawn")
time.sleep(1)
(near / "cohort/scratch").unlink()
dev("heal")
catch_up(far, near)
found = oct((far / "cohort").stat().st_mode & 0o777), os.listxattr(far / "cohort")
check("the directory's mode and attributes", found == ("0o700", ["user.consent"]), found)
verdict("0o700 and user.consent")

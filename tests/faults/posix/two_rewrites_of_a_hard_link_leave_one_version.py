"""Two sites open one file with `O_TRUNC` in a partition, and then each writes its output. The file has a second name.
One whole output must win. Control: the second name is a copy."""

import os
import sys
import time

from rig import TMP, at, check, dev, mount, sh, up, verdict

up("--rtt", "10", sites="arden,brisk")
here, there = mount("c", TMP / "arden"), mount("c", TMP / "brisk", "brisk")
sh(f"echo old > f && {'cp' if 'control' in sys.argv else 'ln'} f backup", cwd=here, check=True)
os.getxattr(there, f"user.plait.after.{os.getxattr(here, 'user.plait.token').decode()}")
dev("partition", "brisk")
outputs, files = [b"AAAAAAAAAAAA", b"bbb"], []
for place in here, there:
    files.append(os.open(place / "f", os.O_WRONLY | os.O_TRUNC))
    os.fsync(files[-1])
    time.sleep(0.1)
for file, output in zip(files, outputs):
    os.write(file, output)
    os.close(file)
    time.sleep(0.1)
dev("heal")
session = at()
for place in here, there:
    session.wait_for(os.getxattr(place, "user.plait.token").decode())
check("the file", session.get("f") in outputs, session.get("f"))
if "control" not in sys.argv:
    check("its other name", session.get("backup") == session.get("f"), session.get("backup"))
verdict("one whole output")

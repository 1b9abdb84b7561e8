"""A job at Brisk has run/log open. Arden archives the directory and leaves a link in its place (`mv run archive;
ln -s archive run`). A line that the job wrote meanwhile arrives afterwards. The link must still work.
Control: the job writes nothing."""

import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, run, up, verdict

CONTROL = "control" in sys.argv
up(sites="arden,brisk")
near = at()
near.put_many({"run/log": b"head\n", "run/result": b"42\n"})
near.publish()
far = at("brisk", after=near.token())
here, there = mount("c", TMP / "a"), mount("c", TMP / "b", "brisk")
log = os.open(there / "run/log", os.O_WRONLY | os.O_APPEND)
dev("partition", "arden")
if not CONTROL:
    os.write(log, b"line\n")
os.close(log)
os.rename(here / "run", here / "archive")
os.symlink("archive", here / "run")
check("before (control)", (here / "run/result").read_bytes() == b"42\n", "readable")
dev("heal")
near.wait_for(os.getxattr(there, "user.plait.token").decode(), timeout=60)
time.sleep(2)
print([it.path for it in near.list("", recursive=True)])
for name, got in [
    ("mount", attempt((here / "run/result").read_bytes)),
    ("Python", attempt(lambda: near.get("run/result"))),
]:
    check(f"run/result by {name}", got == b"42\n", repr(got))
check("run is a link", os.path.islink(here / "run"), run("ls", "-l", here).stdout)
verdict("run/result readable through the link")

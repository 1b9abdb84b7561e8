"""The implicit directory `run` has one file, `input`. While the sites are cut off from each other, Brisk
deletes that. Then Python at Arden puts `run/log`, and a job there works in `run` and appends to the log.
No cut at Arden ever shows `run` empty, and nobody else touches the log, so the job must go on after the
heal. Control: the delete comes after the put."""

import os
import sys
import time

from rig import at, attempt, check, dev, mount, refused, up, verdict

up(sites="arden,brisk")
here, far = at(), at("brisk")
here.put("run/input", b"x")
far.wait_for(here.token())
top = mount("c")
folder = os.open(top / "run", os.O_RDONLY)
dev("partition", "arden")
if "control" not in sys.argv:
    far.delete("run/input")
time.sleep(0.5)
here.put("run/log", b"0")
os.getxattr(top, f"user.plait.after.{here.token()}")
log = os.open("log", os.O_WRONLY | os.O_APPEND, dir_fd=folder)
os.write(log, b"1")
os.fsync(log)
if "control" in sys.argv:
    far.delete("run/input")
dev("heal")
os.getxattr(top, f"user.plait.after.{far.token()}")
check("the directory (control)", os.listdir(top / "run") == ["log"], "has the log")
outcome = attempt(lambda: (os.write(log, b"2"), os.close(log)))
got = (top / "run/log").read_bytes()
check("the open log", not refused(outcome) and got == b"012", f"{outcome!r}; it has {got}")
outcome = attempt(lambda: os.close(os.open("result", os.O_WRONLY | os.O_CREAT, dir_fd=folder)))
check("a new file in the job's directory", not refused(outcome), repr(outcome))
verdict("the job to go on")

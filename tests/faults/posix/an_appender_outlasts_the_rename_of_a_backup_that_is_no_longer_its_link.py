"""A job appends to `run/log`, and its mount makes a backup with `cp -al`. Another mount deletes the
backup, which the job outlasts. Later that mount makes a plain copy with the same name, and rotates it. No
name of the job's file is renamed, so the job must go on. Control: the copy is not rotated."""

import os
import sys

from rig import TMP, attempt, check, mount, refused, sh, up, verdict

up()
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "run").mkdir()
log = os.open(mine / "run/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def note(line):
    return attempt(lambda: (os.write(log, line), os.fsync(log)))


note(b"1")
sh("cp -al run backup", cwd=mine, check=True)
sh("rm -r backup", cwd=other, check=True)
outcome = note(b"2")
check("after the delete (control)", not refused(outcome), outcome)
sh("cp -a run backup" + ("" if "control" in sys.argv else " && mv backup backup.1"), cwd=other, check=True)
outcomes = [note(b"3"), note(b"4"), attempt(lambda: os.close(log))]
got = (other / "run/log").read_bytes()
check(
    "the job's later writes",
    got == b"1234" and not any(map(refused, outcomes)),
    f"{outcomes}; the log has {got}",
)
verdict("the job to go on")

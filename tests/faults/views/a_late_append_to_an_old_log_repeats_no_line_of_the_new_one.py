"""A follower gives each line of `job > log` once, also when another site's append to the log before it comes late.

In the control, that append arrives before the job starts.
"""

import sys
import time

from rig import TMP, at, check, dev, mount, now, sh, spawn, up, verdict

up(sites="arden,brisk")
top, output = mount("c"), TMP / "followed"


def followed(line):
    end = now() + 100
    while line not in (lines := output.read_text().split()):
        assert now() < end, f"{line} did not come: {lines}"
        time.sleep(0.05)
    return lines


sh("echo first >> log", cwd=top, check=True)
brisk = at("brisk", after=at().site_token())
spawn(["plait", "tail", "-f", "c/log"], stdout=output.open("w"))
followed("first")
if "control" not in sys.argv:
    dev("partition", "brisk")
brisk.append("log", b"late\n")
if "control" in sys.argv:
    followed("late")
time.sleep(1)  # The job's writes are then the later ones.
sh("echo step1 > log; echo step2 >> log", cwd=top, check=True)
followed("step2")
dev("heal")
with at(after=brisk.token(), timeout=100) as arden:
    arden.append("log", b"end\n")
    check("the log (control)", (got := arden.get("log")) == b"step1\nstep2\nend\n", got)
lines = followed("end")
check("what the follower gave", len(lines) == len(set(lines)), lines)
verdict("each line once")

"""A container may hold 1,000 files, and has 801, most of which are on their way to Brisk. A step there
reads one of them through an early view, and puts files until it is refused, through one node. It may get
the room that Brisk's count leaves, but no more. Control: it reads no input, so its writes are not held
back."""

import os
import sys

from rig import CLUSTER, at, attempt, check, refused, run, up, verdict

up("--mbit", "4", sites="arden,brisk", nodes=3)
with at("brisk") as local:
    local.put("first", b"")
run("plait", "admin", "quota", CLUSTER, "c", "--files", "1000", check=True)
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(800))
far.publish()
step = at("brisk", early="control" not in sys.argv, timeout=300)
if "control" not in sys.argv:
    step.wait_for(far.token())
    step.get("in/799")
written, outcome = 0, None
while written < 5000 and not refused(outcome := attempt(lambda: step.put(f"out/{written}", b"x"))):
    written += 1
check("the backlog is still there (control)", not at("brisk").exists("in/799"), "yes")
check(
    "files that one session got past a quota of 1,000",
    written <= 1000,
    f"{written}, then {outcome or 'still no refusal'}",
)
verdict("a refusal at the quota")

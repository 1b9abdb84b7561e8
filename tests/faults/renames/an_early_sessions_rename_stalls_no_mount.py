# timed
"""Brisk has a backlog from Arden. A step at Brisk reads one small input through an early view, writes proj/step.tmp/out and
renames that directory. A mount at Brisk then reads an old, unrelated file below proj/. That must not wait for the WAN.
Control: the step does not rename. With `file` it renames only a file."""

import os
import sys

from rig import at, check, mount, timed, up, verdict

CONTROL, FILE = "control" in sys.argv, "file" in sys.argv
up("--mbit", "4", sites="arden,brisk", nodes=3)
local = at("brisk")
local.put("proj/other/notes", b"old")
local.publish()
place = mount("c", site="brisk")
assert (place / "proj/other/notes").read_bytes() == b"old"
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(800))
far.publish()
step = at("brisk", early=True, timeout=300, after=far.token())
step.get("in/799")
step.put("proj/step.tmp/out", b"result")
if not CONTROL:
    ends = ("proj/step.tmp/out", "proj/step.tmp/done") if FILE else ("proj/step.tmp", "proj/step")
    print("rename:", timed(lambda: step.rename(*ends)))
check("the backlog is still there (control)", not local.exists("in/799"), "yes")
seconds, got = timed((place / "proj/other/notes").read_bytes)
check("the mount reads an unrelated file", got == b"old" and seconds < 5, f"{got!r} after {seconds:.1f} s")
verdict("the file, at once")

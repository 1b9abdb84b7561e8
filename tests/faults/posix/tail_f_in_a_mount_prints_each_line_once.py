"""`tail -f` follows a log in a mount, to which programs at two sites append. One site's line arrives late,
after a short partition. docs/mount.md says that `tail -f` works from any site: it must print each line, and
once, unless it reports an error or starts over. Control: the other site's line arrives before the local one
is written."""

import sys
import threading
import time

from rig import TMP, at, check, dev, leave, mount, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(sites="arden,brisk")
near = at()
near.put("log", b"first\n")
near.publish()
place, far = mount("c"), at("brisk", after=near.token())
out, errors = (open(TMP / name, "w") for name in ("out", "errors"))
tail = spawn(["tail", "-s", "0.1", "-n", "+1", "-f", place / "log"], stdout=out, stderr=errors)
if not CONTROL:
    dev("partition", "arden")
far.append("log", b"brisk\n")
time.sleep(2)
near.append("log", b"arden\n")
time.sleep(2)
dev("heal")
near.wait_for(far.token(), timeout=60)
time.sleep(3)
tail.kill()
lines, complaint = (TMP / "out").read_text().split(), (TMP / "errors").read_text()
check(
    "the file (control)",
    sorted((place / "log").read_text().split()) == ["arden", "brisk", "first"],
    "has all lines",
)
check("tail printed", complaint or sorted(lines) == ["arden", "brisk", "first"], f"{lines} {complaint}")
verdict("each line once")

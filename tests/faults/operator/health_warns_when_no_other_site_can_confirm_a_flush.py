"""Of two sites with two nodes each, Brisk loses a node, and with it its majority. Every flush at Arden now fails.
`plait health` there must warn of that, and `--strict` must fail. With `control`, Brisk loses both nodes."""

import sys
import time

from rig import at, attempt, check, kill, refused, run, up, verdict

up("--rtt", "20", "--threads", "1", sites="arden,brisk")
session = at()
session.put("first", b"x")
session.flush(30)
time.sleep(3)
run("plait", "health", "--strict", "--wait", "30s", check=True)
kill(*["brisk-0", "brisk-1"][: 2 if "control" in sys.argv else 1])
time.sleep(5)

session.put("output", b"y")
flushed = attempt(lambda: session.flush(15))
strict = run("plait", "health", "--strict", "--max-lag", "3s")
check(
    "health --strict --max-lag 3s",
    not refused(flushed) or strict.returncode != 0,
    f"exit {strict.returncode}, {strict.stdout}{strict.stderr}; a flush: {flushed or 'confirmed'}",
)
verdict("a warning while no flush can succeed")

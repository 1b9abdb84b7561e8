"""After a power cut two of three nodes come back. While the rename of a directory waits for the third, other programs in the
mount must be able to read and write, each within 5 s. The rename may fail. With `control` the third node comes back too."""

import sys
import time

from rig import MNT, A, at, check, kill, mount, spawn, start, threads, timed, up, verdict

up(nodes=3)
with at() as s:
    s.put_many({"moves/d/a": b"x", "plain/a": b"x"})
kill(*A)
start(*(A if "control" in sys.argv else A[:2]))
mount("c")
calls = [("read", (MNT / "plain/a").read_text, "x"), ("write", lambda: (MNT / "plain/b").write_text("x"), 1)]
for name, call, expected in calls:
    seconds, outcome = timed(call)
    check(f"a {name} before the rename (control)", outcome == expected, f"{outcome!r} after {seconds:.1f} s")
mover = spawn(
    [sys.executable, "-c", "import os, sys; os.rename(*sys.argv[1:])", MNT / "moves/d", MNT / "moves/e"]
)
time.sleep(1)


def beside(k):
    name, call, expected = calls[k]
    seconds, outcome = timed(call)
    check(
        f"a {name} beside the rename",
        seconds < 5 and outcome == expected,
        f"{outcome!r} after {seconds:.1f} s",
    )


threads(beside, len(calls))
print("the rename's exit code:", mover.wait(90))

verdict("other files to be read and written within 5 s")

# timed
"""After a power cut two of three nodes come back. While the rename of a directory waits for the third, other programs in the
mount must be able to read and write, each within 5 s. The rename finishes once the third is back. With `control` it comes back at once."""

import os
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
below = os.open(MNT / "moves/d", os.O_PATH)
calls += [
    ("read below it", lambda: os.read(os.open("a", os.O_RDONLY, dir_fd=below), 9), b"x"),
    ("creation below it", lambda: os.close(os.open(f"{time.time()}", os.O_CREAT, dir_fd=below)), None),
]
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
if "control" not in sys.argv:
    start(A[2])
check(
    "the rename, once the node is back",
    mover.wait(90) == 0 and os.listdir(MNT / "moves") == ["e"],
    mover.returncode,
)

verdict("other files to be read and written within 5 s")

"""After a power cut two of three nodes come back. While `mv` and `mkdir` wait for the third, other programs in the mount must be
able to write, rename, read and find a directory made."""

import os
import time

from rig import MNT, A, at, check, kill, mount, spawn, start, timed, up, verdict

up(nodes=3)
with at() as s:
    s.put_many({"moves/a": b"x", "makes/a": b"x", "plain/a": b"x", "plain/d/a": b"x"})
kill(*A)
start(*A[:2])
mount("c")
os.stat(MNT / "plain/a")
waiting = [spawn(["mv", MNT / "moves/a", MNT / "moves/b"]), spawn(["mkdir", MNT / "makes/b"])]
time.sleep(1)
calls = {
    "write": lambda: (MNT / "plain/b").write_text("x"),
    "rename": lambda: os.rename(MNT / "plain/b", MNT / "plain/c"),
    "mkdir of a directory that is there": lambda: os.makedirs(MNT / "plain/d", exist_ok=True),
    "read": (MNT / "plain/a").read_text,
}
for name, call in calls.items():
    seconds, outcome = timed(call)
    check(name, seconds < 15 and not isinstance(outcome, OSError), f"{outcome} after {seconds:.1f} s")
check("mv and mkdir still wait", all(it.poll() is None for it in waiting), [it.poll() for it in waiting])
verdict("plain calls to go on")

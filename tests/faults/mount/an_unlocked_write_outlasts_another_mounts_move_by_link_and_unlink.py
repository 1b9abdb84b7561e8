"""A program has the log `a` open. Another mount links it as `b`. The program appends a line under `flock`, and unlocks. The other
mount then removes `a`. The program syncs and closes. No calls overlap. If all succeed, `b` must have the line.
Control: the program syncs before it unlocks."""

import fcntl
import os

from _mounts import CONTROL, rounds, site_with_mounts, unmount
from rig import at, attempt, check, refused, run, verdict

one, two = site_with_mounts()
done, refusals = [], 0
for k in rounds(6):
    a, b = f"{k}.a", f"{k}.b"
    file = os.open(one / a, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(file, b"first\n")
    os.fsync(file)
    os.link(two / a, two / b)
    calls = [
        lambda: fcntl.flock(file, fcntl.LOCK_EX),
        lambda: os.write(file, b"second\n"),
        lambda: CONTROL and os.fsync(file),
        lambda: fcntl.flock(file, fcntl.LOCK_UN),
        lambda: os.unlink(two / a),
        lambda: os.fsync(file),
        lambda: os.close(file),
    ]
    if any([refused(attempt(call)) for call in calls]):
        refusals += 1
    else:
        done.append(b)
codes = unmount(one), unmount(two)
with at() as session:
    lost = sum(session.get(b) != b"first\nsecond\n" for b in done)
listed = run("plait", "lost", "c")
print("plait lost:", listed.stdout, listed.stderr)
check(
    "synced lines in no file",
    not lost,
    f"{lost} of {len(done)}; {refusals} were refused; the mounts exit with {codes}",
)
verdict("none")

"""Two mounts at one site take turns under `flock` on a lock file. Each adds one to a counter in another file,
which it has mapped. docs/locks.md says that whoever gets a lock sees all that earlier holders wrote to any
file, also through a mapping. So the counter must equal the number of turns. Control: the lock is on the
mapped file itself."""

import fcntl
import mmap
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

TURNS = 40
up(nodes=3)
mounts = [mount("c", TMP / name) for name in "ab"]
(mounts[0] / "counter").write_bytes(bytes(4096))
(mounts[0] / "lock").touch()
users = []
for place in mounts:
    with open(place / "counter", "r+b") as file:
        users.append(
            (
                open(place / ("counter" if CONTROL else "lock"), "r+b"),
                attempt(lambda: mmap.mmap(file.fileno(), 4096)),
            )
        )
if any(refused(mapping) for _, mapping in users):
    check("shared mappings", True, "refused")
    verdict("a refusal or the right count")
for turn in range(TURNS):
    lock, mapping = users[turn % 2]
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping[0] += 1
    fcntl.flock(lock, fcntl.LOCK_UN)
for lock, mapping in users:
    mapping.flush()
    mapping.close()
    lock.close()
time.sleep(1)
count = at().get("counter")[0]
check("the counter", count == TURNS, count)
verdict(f"{TURNS}")

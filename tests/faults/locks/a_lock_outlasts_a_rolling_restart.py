"""A job holds an `flock` in a mount while the operator restarts the site's nodes as the manual says: one at a
time, and the next only once `plait health --strict --wait` has passed. A node's restart is a pause at most
for a lock. So no other mount may get the lock meanwhile, and the holder's next write must be saved. With
`control` the operator waits 4 s more after each node."""

import fcntl
import os
import sys
import time

from rig import TMP, A, at, attempt, check, dev, forks, mount, now, refused, run, up, verdict

up(sites="arden,brisk", nodes=3)
with at() as s:
    s.put_many((f"db{k}", b"") for k in range(3))
    s.flush()
first, second = mount("c", TMP / "first"), mount("c", TMP / "second")


def job(path, pipe):
    """A process of its own, since each child that closes a copy of the file would make the mount ask about the lock."""
    file = os.open(path, os.O_RDWR)
    while order := pipe.recv():
        calls = {
            "lock": lambda: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB),
            "write": lambda: (os.write(file, b"x"), os.fsync(file)),
        }
        pipe.send(attempt(calls[order]))


def start_job(path):
    ours, theirs = forks.Pipe()
    process = forks.Process(target=job, args=(path, theirs), daemon=True)
    process.start()
    return process, lambda order: ours.send(order) or ours.recv()


for k in range(3):
    (one, holder), (two, other) = start_job(first / f"db{k}"), start_job(second / f"db{k}")
    before = holder("lock"), holder("write"), other("lock")
    check("at first (control)", list(map(refused, before)) == [False, False, True], "one holder")
    began = now()
    for node in A:
        dev("stop", node)
        dev("start", node)
        run("plait", "health", "--strict", "--wait", "60s", check=True)
        time.sleep(4 * ("control" in sys.argv))
    took, stolen = now() - began, not refused(other("lock"))
    check(
        "another mount",
        not stolen,
        f"{'got' if stolen else 'did not get'} the lock, after a restart of {took:.1f} s",
    )
    saved = holder("write")
    check("the holder's write", not refused(saved), saved)
    one.kill(), two.kill(), one.join(), two.join()

verdict("the lock to stay with its holder")

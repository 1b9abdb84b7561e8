# also: python
"""Two workers at one healthy site each build a directory and publish it by renaming it to the same name, as caches do. One rename must
fail with ENOTEMPTY, and the name must hold one worker's files. Each worker has a mount of its own; with `python` each has a session.
In the control they share a mount."""

import os
import sys
import time

from rig import TMP, at, attempt, check, forks, mount, parallel, refused, up, verdict

ROUNDS = 60
up(nodes=3)
one = mount("c", TMP / "one")
mounts = [one, one if "control" in sys.argv else mount("c", TMP / "two")]
barrier = forks.Barrier(2)


def work(k):
    root, wins = mounts[k], []
    session = at() if "python" in sys.argv and "control" not in sys.argv else None
    for n in range(ROUNDS):
        own = root / f"tmp-{n}-{k}"
        own.mkdir()
        for name in ("manifest", f"part-{k}"):
            (own / name).write_text(str(k))
        if session:
            session.wait_for(os.getxattr(root, "user.plait.token").decode())
        barrier.wait(60)
        move = (
            (lambda: session.rename(own.name, f"out-{n}"))
            if session
            else (lambda: os.rename(own, root / f"out-{n}"))
        )
        wins.append(not refused(attempt(move)))
    return wins


wins = parallel(work, 2)
time.sleep(1)
s, bad = at(), []
for n, both in enumerate(zip(*wins)):
    names = [it.path for it in s.list(f"out-{n}")]
    if all(both) or len(names) > 2:
        bad.append(names)
check("the targets", not bad, f"both renames succeeded in {len(bad)} of {ROUNDS} rounds {bad[:1]}")

verdict("one winner, and only its files")

"""While one node of three is down and the site is cut off, a session creates names exclusively. Then a second
node loses its disk, and the third is paused, with its disk sound. The first two start, and the link is back.
Other sessions create the same names. They may wait or fail, and must not succeed too. The control keeps the
disk."""

import os
import shutil
import signal
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, pid_of, refused, start, threads, up, verdict

names = [f"task{k}" for k in range(12)]
up(sites="arden,brisk", nodes=3)
with at() as session:
    session.create("warm", b"")
    session.flush()
time.sleep(2)
kill(A[2])
dev("partition", "arden")
time.sleep(25)  # A partition closes its connections after 20 s.
with at() as first:
    for name in names:
        first.create(name, b"first")
kill(A[0])
os.kill(pid_of(A[1]), signal.SIGSTOP)
if "control" not in sys.argv:
    shutil.rmtree(CLUSTER / A[0] / "data")
dev("heal")
start(A[2], A[0])
end, won = now() + 40, []


def create_again(k):
    while refused(outcome := attempt(lambda: at(timeout=25).create(names[k], b"second"))):
        if isinstance(outcome, FileExistsError) or now() > end:
            return
    won.append(names[k])


threads(create_again, len(names))
os.kill(pid_of(A[1]), signal.SIGCONT)
time.sleep(5)
final = attempt(lambda: set(at().get_many(won)))
check(
    "names with two winners",
    not won,
    f"{len(won)} of {len(names)}" + (f", which now hold {final}" if won else ""),
)
verdict("one winner of a name at a site")

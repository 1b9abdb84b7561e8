"""While arden-2 is down and the WAN is out, a job at Arden rewrites a file and closes its session, so the
write is published. Then arden-0 gets a new, empty disk, arden-1 goes down with its disk intact, arden-2
returns, and the WAN heals. Only one disk was lost. A published write shows in every later session at its
site; the documents excuse a miss only if *every* disk that stored the cut went back. So a new session must
get the new bytes, wait or fail, and never get the old ones. With `control` arden-0 keeps its disk."""

import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, refused, start, up, verdict

up(sites="arden,brisk,corvel", nodes=3)
with at() as s:
    s.put("state", b"old")
    s.flush()
time.sleep(2)
kill(A[2])
dev("partition", "arden")
with at() as s:
    s.put("state", b"new")
with at() as s:
    check("before the faults (control)", s.get("state") == b"new", "a new session sees it")
kill(A[0], A[1])
if "control" not in sys.argv:
    shutil.rmtree(CLUSTER / A[0] / "data")
start(A[0], A[2])
dev("heal")
began, answers = now(), []
while now() < began + 15:
    answers.append(attempt(lambda: at(timeout=3).get("state")))
    time.sleep(0.5)
check(
    "new sessions",
    b"old" not in answers,
    f"{answers.count(b'old')} of {len(answers)} got the old bytes, {sum(map(refused, answers))} failed",
)
start(A[1])
began = now()
while (last := attempt(lambda: at(timeout=5).get("state"))) != b"new" and now() < began + 40:
    time.sleep(0.5)
check("once arden-1 is back", last == b"new", last)

verdict("no new session to miss a published write")

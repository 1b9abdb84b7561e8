"""Jobs wait for a result with `watch`, `follow` and `plait tail -f`, and with a time-out of 5 s for the
site's answers. While nothing changes, one node of three is killed; the other two serve all along. Watches and
follows survive the loss of a node, so each must still deliver the result that is written later. With
`control` no node is killed."""

import subprocess
import sys
import threading
import time

from rig import A, at, attempt, check, kill, refused, spawn, up, verdict

up(nodes=3)
with at() as s:
    s.put_many({"other": b"x", "log": b""})
got = {}


def wait(kind, k):
    session = at(timeout=5)
    got[kind, k] = attempt(lambda: next(session.watch("out") if kind == "watch" else session.follow("log")))


waiters = [
    threading.Thread(target=wait, args=(kind, k), daemon=True)
    for kind in ("watch", "follow")
    for k in range(12)
]
tails = [
    spawn(["plait", "tail", "-f", "--timeout", "5", "c/log"], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    for _ in range(12)
]
[it.start() for it in waiters]
time.sleep(7.5)
if "control" not in sys.argv:
    kill(A[0])
with at(timeout=5) as s:
    failures = [it for _ in range(24) if refused(it := attempt(lambda: time.sleep(0.5) or s.get("other")))]
    check("other reads meanwhile (control)", not failures, failures or "all answered")
    s.put("out/result", b"done\n")
    s.append("log", b"done\n")
[it.join(20) for it in waiters]
for kind in ("watch", "follow"):
    failed = [it for k in range(12) if refused(it := got.get((kind, k), OSError("no result")))]
    check(kind, not failed, f"{len(failed)} of 12 failed {failed[:1]}")
ended = [it.stderr.read().decode() for it in tails if it.poll() is not None]
check("tail -f", not ended, f"{len(ended)} of 12 ended {ended[:1]}")

verdict("every watch and follow to outlast one node")

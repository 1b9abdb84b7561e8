"""A node is paused with renames in its sockets. Their sessions move to other nodes, where the renames succeed.

The targets are then replaced. After a retention window the node resumes, and stores its own copies of the renames.
`plait lost` must list none of them. With `control`, nothing is paused.
"""

import json
import os
import signal
import sys
import time

from rig import A, at, attempt, check, now, pid_of, refused, run, threads, up, verdict

CONTROL = sys.argv[1:] == ["control"]
JOBS = 16
up("--retention", "1s", nodes=3)
failed, count = set(), 0
for turn in range(8 if CONTROL else 18):  # Until a pause has caught a rename.
    node, done, until = A[turn % 2], [], now() + 1.5

    def job(number):
        if number == JOBS:
            time.sleep(1)
            return CONTROL or os.kill(pid_of(node), signal.SIGSTOP)
        with at(timeout=30) as session:
            for k in range(10_000):
                if now() > until:
                    break
                path = f"{turn}-{number}/{k}"
                session.put(f"{path}.tmp", b"old")
                if refused(attempt(lambda: session.rename(f"{path}.tmp", path))):
                    failed.add(path)
                done.append(path)

    try:
        threads(job, JOBS + 1)
        with at() as session:
            session.put_many((path, b"new") for path in done)
        time.sleep(6)
    finally:
        os.kill(pid_of(node), signal.SIGCONT)
    time.sleep(3)
    count += len(done)
    if json.loads(run("plait", "status", "--json").stdout)["dropped"]:
        break
with at(container="other") as session:  # Enough dead records for the replicas to prune.
    for _ in range(4):
        session.put_many((str(k), b"") for k in range(3000))
time.sleep(12)
listed = [it for it in at().lost() if it.path.removesuffix(".tmp") not in failed]
print(f"{count} renames, {len(failed)} failed, {len(listed)} listed after {turn + 1} turns")
copies = [(it.path, it.why, attempt(lambda: at().get_lost(it))) for it in listed[:2]]
check("successful renames that are listed as lost", not listed, copies)
verdict("an empty list")

"""Four jobs in a mount each commit a file again and again, by write and rename. All nodes of their site are killed and are back within
two seconds, five times. A call may wait for that, but none may fail. In the control no node is killed."""

import os
import sys
import threading
import time

from rig import A, attempt, check, kill, mount, refused, run, start, up, verdict

up(sites="arden,brisk", nodes=3)
root, done, errors, commits = mount("c"), threading.Event(), [], [0] * 4


def commit(k):
    (root / f"draft{k}").write_text(str(commits[k] + 1))
    os.rename(root / f"draft{k}", root / f"head{k}")
    commits[k] += 1


def job(k):
    while not done.is_set():
        if refused(outcome := attempt(lambda: commit(k))):
            errors.append(outcome)
        time.sleep(0.005)


jobs = [threading.Thread(target=job, args=(k,), daemon=True) for k in range(4)]
for each in jobs:
    each.start()
for _ in range(5):
    time.sleep(2)
    if "control" not in sys.argv:
        kill(*A)
        start(*A)
    run("plait", "health", "--strict", "--wait", "60s", check=True)
done.set()
for each in jobs:
    each.join(60)
check("commits of the slowest job (control)", min(commits) >= 20, min(commits))
check("calls that failed", not errors, f"{len(errors)} {errors[:1]}")
if not errors:
    heads = [int((root / f"head{k}").read_text()) for k in range(4)]
    check("the last commits", heads == commits, f"{heads} of {commits}")
verdict("a restart of the site to cost a pause, and no error")

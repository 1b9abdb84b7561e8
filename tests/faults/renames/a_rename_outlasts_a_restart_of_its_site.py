"""Four jobs each commit a file again and again, by write and rename: in a mount at its top and below a directory, by moving
a directory back and forth, and in Python. All nodes of their site are killed and are back within two seconds, five times. A call
may wait for that, but none may fail. In the control no node is killed."""

import os
import sys
import threading
import time

from rig import A, at, attempt, check, kill, mount, refused, run, start, up, verdict

up(sites="arden,brisk", nodes=3)
root, done, errors, commits = mount("c"), threading.Event(), [], [0] * 4
session = at()
os.makedirs(root / "deep/er/0")
HEADS = ["head0", "deep/er/head1", "deep/er/{}/head2", "deep/er/head3"]


def commit(k):
    number, head = str(commits[k] + 1), HEADS[k].format(commits[k] % 2)
    if k == 3:
        session.put(f"{head}.draft", number.encode())
        session.rename(f"{head}.draft", head)
    elif k == 2:
        (root / head).write_text(number)
        os.rename((root / head).parent, root / f"deep/er/{int(number) % 2}")
    else:
        (root / f"{head}.draft").write_text(number)
        os.rename(root / f"{head}.draft", root / head)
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
    session.wait_for(session.site_token())
    heads = [int(session.get(head.format(count % 2))) for head, count in zip(HEADS, commits)]
    check("the last commits", heads == commits, f"{heads} of {commits}")
verdict("a restart of the site to cost a pause, and no error")

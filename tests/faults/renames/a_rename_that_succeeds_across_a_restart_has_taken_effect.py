"""Threads share a session. Some rename files of their own, and others put files of 250 KB. The site's nodes
are killed and started again, a few times. Each rename that succeeds must have moved its file. In the control
the puts are small."""

import os
import signal
import sys
import threading
import time

from rig import A, at, attempt, check, kill, now, pid_of, refused, start, up, verdict

up("--retention", "2s", "--rtt", "2", "--threads", "2", sites="arden,brisk", nodes=2)
DATA = os.urandom(100 if "control" in sys.argv else 250_000)
undone, began, turn = [], now(), 0


def rename(k):
    if not refused(attempt(lambda: session.rename(f"{turn}/{k}.tmp", f"{turn}/{k}.done"))):
        confirmed.append(k)


def work(k):
    ready.wait()
    for count in range(10):
        if k % 3:
            rename(k * 10 + count)
        else:
            attempt(lambda: session.put(f"data{k}", DATA))


while now() < began + 40 and not undone:
    turn += 1
    session, confirmed, ready = at(), [], threading.Barrier(25)
    session.put_many({f"{turn}/{k}.tmp": b"result" for k in range(240)})
    session.create(f"{turn}/begun", b"")
    session.publish()
    workers = [threading.Thread(target=work, args=(k,)) for k in range(24)]
    for worker in workers:
        worker.start()
    pids = [pid_of(node) for node in A[:2]]
    ready.wait()
    time.sleep(0.02)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    kill(*A[:2])
    start(*A[:2])
    for worker in workers:
        worker.join()
    flushed = not refused(attempt(session.flush))
    attempt(session.close)
    with at() as reader:
        reader.wait_for(reader.site_token())
        names = {it.path for it in reader.list(str(turn))}
    undone = [k for k in confirmed if f"{turn}/{k}.done" not in names or f"{turn}/{k}.tmp" in names]
check(f"confirmed renames with no effect, after restart {turn}", not undone, f"{undone}, {flushed=}")
verdict("each rename that succeeded to have moved its file")

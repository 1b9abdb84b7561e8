"""Jobs rename their files while one node of three is paused. They move to other nodes, finish and delete
their files, and the room comes back. The node then goes on, and is later restarted. Without an operator the
site must come to say "caught up", and `plait token` must work. With `control`, no job is running when the
node is paused."""

import os
import signal
import sys
import threading
import time

from rig import A, at, attempt, check, kill, now, pid_of, run, start, up, verdict

up("--retention", "1s", "--repair-after", "1h", nodes=3)


def settles(seconds):
    began = now()
    while not (status := at().status())["caught_up"] and now() < began + seconds:
        time.sleep(1)
    return status


def turn(node):
    stop = threading.Event()

    def job(k):
        session, names = at(), [f"work/{k}/a", f"work/{k}/b"]
        while not stop.is_set():
            attempt(lambda: session.rename(*names))
            names.reverse()
        attempt(session.close)

    for k in range(24):
        with at() as session:
            session.put(f"work/{k}/a", os.urandom(200_000))
    jobs = [threading.Thread(target=job, args=(k,), daemon=True) for k in range(24)]
    [it.start() for it in jobs]
    time.sleep(1)
    if "control" in sys.argv:
        stop.set()
        [it.join() for it in jobs]
    os.kill(pid_of(node), signal.SIGSTOP)
    try:
        time.sleep(1)
        stop.set()
        [it.join() for it in jobs]
        with at() as session:
            session.delete("work", recursive=True)
        time.sleep(20)
    finally:
        os.kill(pid_of(node), signal.SIGCONT)
    time.sleep(3)
    return settles(15)


for node in A:
    if not (status := turn(node))["caught_up"]:
        break
check(
    "the status after the pause",
    status["caught_up"],
    f"caught up: {status['caught_up']}; held back: {status['held_back'][:1]}",
)
kill(node)
start(node)
time.sleep(5)
token = run("plait", "token", "--timeout", "20", "c")
check(
    "plait token after that node's restart", token.returncode == 0, f"exit {token.returncode} {token.stderr}"
)
verdict("a site that settles by itself")

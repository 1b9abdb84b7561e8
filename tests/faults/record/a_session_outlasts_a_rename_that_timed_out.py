"""A site is down for longer than the time-out while sessions rename directories. `UnavailableError` must leave each session usable.

With `control`, the sessions rename files instead.
"""

import os
import signal
import sys
import threading
import time

import plait
import rig

CONTROL = "control" in sys.argv
rig.up("--threads", "2", "--rtt", "10", sites="arden,brisk", nodes=3)


def work(session, top, errors):
    try:
        session.put_many({f"{top}/0": b"x"} if CONTROL else {f"{top}/0/{name}": b"x" for name in "abc"})
        for k in range(10**9):
            session.rename(f"{top}/{k}", f"{top}/{k + 1}")
    except plait.Error as error:
        errors[session] = error


tried, ended = 0, []
for round in range(2 if CONTROL else 7):
    sessions, errors = [rig.at(timeout=5) for _ in range(24)], {}
    workers = [
        threading.Thread(target=work, args=(it, f"{round}/{k}", errors)) for k, it in enumerate(sessions)
    ]
    [it.start() for it in workers]
    time.sleep(3)
    for pid in [rig.pid_of(node) for node in rig.A]:
        os.kill(pid, signal.SIGKILL)
    rig.kill(*rig.A)
    [it.join() for it in workers]
    rig.dev("up")
    with rig.at() as fresh:
        fresh.create(f"back{round}", b"")
    time.sleep(1)
    for session in (it for it in sessions if isinstance(errors[it], plait.UnavailableError)):
        tried += 1
        outcome = rig.attempt(lambda: session.put("next", b"y"))
        if isinstance(outcome, plait.ClosedError):
            ended.append(outcome)
        session.abort()
    if ended:
        break

rig.check("calls that timed out (control)", tried, tried)
rig.check("sessions that ended after UnavailableError", not ended, f"{len(ended)} of {tried} {ended[:1]}")
rig.verdict("that a session stays usable after UnavailableError")

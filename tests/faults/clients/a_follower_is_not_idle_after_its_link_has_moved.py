"""A follower ends after `timeout` quiet seconds, and starts over when its link moves. Here the link moves and is published
well within the time-out, so the follower must give the new log before it ends. The control has a time-out of 3 s."""

import subprocess
import sys
import time

from rig import at, check, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
session, job = at(), at()
job.put_many({"log.1": b"one\n", "log.2": b"two\n"})


def point_at(name):
    job.symlink(name, "current")
    session.wait_for(job.token())


point_at("log.1")
follower = session.follow("current", timeout=3 if CONTROL else 0.5)
assert next(follower) == b"one\n"
point_at("log.2")
rest = list(follower)
check("what follow gave after the link had moved", rest == [b"two\n"], rest)

point_at("log.1")
tail = spawn(
    ["plait", "tail", "-f", "c/current", "--idle", "3" if CONTROL else "1.9"], stdout=subprocess.PIPE
)
assert tail.stdout.readline() == b"one\n"
time.sleep(1.2)
point_at("log.2")
rest = tail.stdout.read()
check("what tail -f printed after that", rest == b"two\n" or tail.wait(), f"{rest}, exit code {tail.wait()}")

verdict("the new log")

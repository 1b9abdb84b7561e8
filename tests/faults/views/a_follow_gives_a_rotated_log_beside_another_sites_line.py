# also: no-fault
"""Two sites append to one log, and Brisk follows it. During a short partition Arden appends a line and rotates the log, and Brisk
appends a line, which begins a log there. After the heal the follower must give Arden's line, or fail. It may start over.
In the control Brisk's line comes before the partition. With `no-fault` there is no partition: the round trip is 150 ms, and the follower
spends half a second on each item."""

import sys
import threading
import time

from rig import at, attempt, check, dev, now, up, verdict

control, partition = "control" in sys.argv, "no-fault" not in sys.argv
up("--rtt", "150", sites="arden,brisk", nodes=3)
arden, brisk = at(), at("brisk")
arden.put("other", b"")
brisk.wait_for(arden.token())

given, ended = [], []


def follow():
    for chunk in at("brisk").follow("log"):
        given.extend(chunk.decode().split())
        time.sleep(0 if partition else 0.5)


def wait_until_given(line, seconds):
    until = now() + seconds
    while line not in given and not ended and now() < until:
        time.sleep(0.01)


threading.Thread(target=lambda: ended.append(attempt(follow)), daemon=True).start()
time.sleep(1)

if control:
    brisk.append("log", b"brisk-1\n")
    arden.wait_for(brisk.token())
    wait_until_given("brisk-1", 10)
if partition:
    dev("partition", "arden")
    time.sleep(0.5)
if not control:
    brisk.append("log", b"brisk-1\n")
arden.append("log", b"arden-1\n")
arden.rename("log", "log.1")
wait_until_given("brisk-1", 10)
if partition:
    dev("heal")

brisk.wait_for(arden.token())
check("the rotated log (control)", b"arden-1" in brisk.get("log.1"), brisk.get("log.1"))
time.sleep(1)
brisk.append("log", b"last\n")
wait_until_given("last", 20)
check("the follower goes on (control)", ended or "last" in given, given)
check("the follower", ended or "arden-1" in given, f"{given}, {ended or 'no error'}")

verdict("a follower to give each append, or fail")

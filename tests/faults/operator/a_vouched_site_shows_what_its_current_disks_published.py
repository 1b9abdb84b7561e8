"""Arden is cut off, is restored beside a dead node, and goes on. It then loses power, and all three nodes start.

Now no disk has gone back, so the operator vouches. Jobs that were waiting must see what Arden had published before the power cut.
With `control`, the dead node stays dead.
"""

import sys
import threading
import time

from rig import (
    CLUSTER,
    A,
    at,
    attempt,
    back_up,
    check,
    dev,
    kill,
    refused,
    restore,
    run,
    start,
    threads,
    up,
    verdict,
)

CONTROL = sys.argv[1:] == ["control"]
REST, FILES = [A[0], A[2]], 15


def vouch():
    for _ in range(20):
        if run("plait", "admin", "vouch", CLUSTER, "arden").returncode == 0:
            return
        time.sleep(0.3)
    raise AssertionError("the site took no vouch")


def write(prefix, site="arden"):
    """Each file has its own session, so that every node's lane gets some."""
    for k in range(FILES):
        with at(site) as session:
            session.put(f"{prefix}/{k}", b"data")


up("--retention", "1s", sites="arden,brisk", nodes=3)
write("old")
time.sleep(1)
kill(*REST)
back_up(*REST)
start(*REST)
write("between")
write("far", "brisk")
time.sleep(10)  # The prepared floor passes the backup.
dev("partition", "arden")
kill(*A)
restore(*REST)
start(*REST)
vouch()
write("new")
check("the new files are published (control)", len(list(at().list("new"))) == FILES, "")

kill(*REST)
start(*(REST if CONTROL else [A[1], *REST]))
threading.Timer(3, vouch).start()


def look(when, timeout):
    got = [None] * FILES

    def job(k):
        got[k] = attempt(lambda: at(timeout=timeout).exists(f"new/{k}"))

    threads(job, FILES)
    counts = f"{got.count(True)} exist, {got.count(False)} do not, {sum(map(refused, got))} refused"
    check(f"the published files {when}", False not in got, counts)


look("at the vouch", 8)
time.sleep(5)
look("some seconds later", 3)
dev("heal")
time.sleep(5)
look("after the link has healed", 10)
verdict("each published file to exist, or a refusal")

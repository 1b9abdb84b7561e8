"""A site of five nodes splits into two and three, and clients reach them all. Every new session must get to
the majority and read there. The control has no split."""

import sys
import time

from rig import at, attempt, check, dev, threads, up, verdict

up("--node-links", nodes=5)
with at() as session:
    session.put("input", b"input")
# Each shard keeps a replica on the side of the majority.
for one in () if "control" in sys.argv else ("arden-0", "arden-2"):
    for other in "arden-1", "arden-3", "arden-4":
        dev("partition", one, other)
time.sleep(3)
got = []
threads(lambda _: got.append(attempt(lambda: at().get("input"))), 30)
failed = [it for it in got if it != b"input"]
check("sessions that could not read", not failed, f"{len(failed)} of 30 {failed[:1]}")
verdict("every session to find the majority")

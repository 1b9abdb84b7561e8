"""A user who may only read tries 40 puts in one session, and each is denied. The audit log must have every
denial, or counts that cover those that are missing. With `control` there are 10."""

import json
import sys
import time
from collections import Counter

from rig import CLUSTER, at, attempt, check, config, plait, run, up, verdict

up()
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
tries = 10 if "control" in sys.argv else 40
s = plait.connect(config("arden.kim"), "c")
denied = sum(isinstance(attempt(lambda: s.put(f"f{k}", b"x")), plait.DeniedError) for k in range(tries))
check("denied (control)", denied == tries, denied)
attempt(s.close)
time.sleep(2)
at().close()
time.sleep(1)
lines = [
    json.loads(line)
    for log in CLUSTER.glob("*/data/audit/sessions.log")
    for line in log.read_text().splitlines()
]
logged = sum(line["event"] == "deny" and line.get("name") == "kim" for line in lines)
# A count is `events_lost_before` in any line, or another number in a line of hers that is not too large to be one.
counts, sessions = (
    Counter(),
    {line["session"] for line in lines if line.get("name") == "kim" and "session" in line},
)
for line in lines:
    is_hers = line.get("name") == "kim" or line.get("session") in sessions
    for key, value in line.items():
        if type(value) is int and (
            key == "events_lost_before" or (is_hers and key != "writes" and value <= tries)
        ):
            counts[key] += value
covered = logged + max(counts.values(), default=0)
check("denials in the audit log", covered >= tries, f"{logged} of {tries}, and the counts {dict(counts)}")
verdict("every denial, or a count that covers the gap")

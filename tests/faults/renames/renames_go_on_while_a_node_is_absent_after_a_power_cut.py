# timed
"""A site of three loses power, and one node stays away. The other two are a majority, and another site is in reach. Ten seconds later a
session renames its own folders and files, which nobody else has open. Each must take under a second. In the control all three return."""

import sys
import time

from rig import A, at, check, kill, refused, run, start, timed, up, verdict

up(sites="arden,brisk", nodes=3)
with at() as session:
    session.put("before", b"x")
    session.flush()
kill(*A)
start(*(A if "control" in sys.argv else A[:2]))
run("plait", "health", "--wait", "60s", check=True)
time.sleep(10)

session, results = at(timeout=10), []
for k in range(4):
    session.put(f"tmp{k}/part", b"x")
    session.put(f"draft{k}", b"x")
    results += [
        timed(lambda: session.rename(f"tmp{k}", f"out{k}")),
        timed(lambda: session.rename(f"draft{k}", f"head{k}")),
    ]
errors, slowest = (
    [outcome for _, outcome in results if refused(outcome)],
    max(seconds for seconds, _ in results),
)
check(
    "renames",
    not errors and slowest < 1,
    f"the slowest took {slowest:.1f} s, and {len(errors)} of 8 failed {errors[:1]}",
)
verdict("renames at their usual speed")

"""Brisk's clocks are 20 s ahead. Two jobs at Arden read Brisk's input, and put one path in turn. History must give both versions.

With `control`, all clocks are right.
"""

import sys
import time

import rig

rig.up("--threads", "2", "--rtt", "40", sites="arden,brisk", nodes=3)
rig.kill(*rig.B)
rig.start(*rig.B, **({} if "control" in sys.argv else rig.wrong_clock("+20s")))
with rig.at("brisk") as brisk:
    brisk.create("input", b"reads")
    token = brisk.token()

wrong, ROUNDS = [], 10
for path in (f"result{k}" for k in range(ROUNDS)):
    jobs = {data: rig.at(after=token) for data in (b"first", b"second")}
    for job in jobs.values():
        job.get("input")
    for data, job in jobs.items():
        job.put(path, data)
        job.close()
    with rig.at() as session:
        changes, found = session.history(path), set()
        for change in changes:
            for side in (None, "arden"):
                with session.at(change, side) as past:
                    found.add(past.get(path))
    if found != set(jobs):
        wrong.append(f"{path}: changes at {[it.time_ns for it in changes]} give only {found}")
    time.sleep(0.2)

rig.check("paths with a version that cannot be read", not wrong, f"{len(wrong)} of {ROUNDS} {wrong[:2]}")
rig.verdict("that each change in the history gives its own version")

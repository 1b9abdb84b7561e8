"""Brisk's clocks are 8 s ahead. A job at Arden loses its network just as it deletes a log, and is killed. Another job appends to the log
through an open file, and flushes. That line must not be void when the network is back after 8 s, and TCP delivers the delete.
With `control`, the clocks are right."""

import time

import fsspec
from _dead_job import CutOffJob, check_that_nothing_is_void
from rig import B, at, kill, leave, now, start, up, verdict, wrong_clock
from triggers import CONTROL

AHEAD = 8
up("--rtt", "40", sites="arden,brisk", nodes=3)
if not CONTROL:
    kill(*B)
    start(*B, **wrong_clock(f"+{AHEAD}s"))
with at(timeout=90) as session:
    session.put("log", b"first\n")
    session.flush(90)


def write_at_brisk():
    with at("brisk", timeout=90) as session:
        session.put("theirs", b"x")
        return session.token()


job, token = CutOffJob(timeout=90), write_at_brisk()
began = now()
job.cut_off(token)
time.sleep(3)
fs = fsspec.filesystem("plait", after=write_at_brisk(), timeout=90)
if not fs.exists("c/log"):
    leave(3, "expected the delete to wait in its socket; got that it went through another node")
with fs.open("c/log", "ab") as log:
    log.write(b"flushed\n")
fs.session("c").flush(90)
time.sleep(max(0, began + AHEAD - now()))
job.flowing.set()
time.sleep(5)
check_that_nothing_is_void()
verdict("that the flushed line is not void")

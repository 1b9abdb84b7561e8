# may miss
"""Brisk's clocks are 8 s ahead. A job at Arden loses its network just as it deletes a log, and is killed. Another job appends to the log
through an open file, and flushes. That line must not be void when the network is back after 8 s, and TCP delivers the delete.
With `control`, the clocks are right."""

import os
import re
import threading
import time

import fsspec
from _core import CONTROL, address, client_file, relay, until
from rig import TMP, B, at, attempt, check, forks, kill, leave, now, plait, start, up, verdict, wrong_clock

AHEAD = 8
up("--rtt", "40", sites="arden,brisk", nodes=3)
if not CONTROL:
    kill(*B)
    start(*B, **wrong_clock(f"+{AHEAD}s"))
with at(timeout=90) as session:
    session.put("log", b"first\n")
    session.flush(90)
own, flowing, held = TMP / "job.toml", threading.Event(), []
pipe, theirs = forks.Pipe()


def job():
    mine = plait.connect(own, "c", after=theirs.recv(), timeout=90)
    mine.put("other", b"x")
    theirs.send(None)
    theirs.recv()
    threading.Timer(0.1, os.kill, (os.getpid(), 9)).start()
    mine.delete_many(["log"])


def hook(state, data):
    return flowing.wait() and state["outward"] if held else True


def write_at_brisk():
    with at("brisk", timeout=90) as session:
        session.put("theirs", b"x")
        return session.token()


process = forks.Process(target=job, daemon=True)
process.start()
nodes = f'nodes = ["{relay(address("arden-0"), hook)}"]'
own.write_text(re.sub(r"nodes = \[.*?\]", nodes, client_file("arden-0").read_text(), count=1))
own.chmod(0o600)
pipe.send(write_at_brisk())
began = now()
pipe.recv()
held.append(True)
pipe.send(None)
assert until(lambda: not process.is_alive(), 60), "the job did not end"
time.sleep(3)
fs = fsspec.filesystem("plait", after=write_at_brisk(), timeout=90)
if not fs.exists("c/log"):
    leave(3, "expected the delete to wait in its socket; got that it went through another node")
with fs.open("c/log", "ab") as log:
    log.write(b"flushed\n")
fs.session("c").flush(90)
time.sleep(max(0, began + AHEAD - now()))
flowing.set()
time.sleep(5)
for site in "arden", "brisk":
    session = at(site)
    got, lost = attempt(lambda: session.get("log")), [it.why for it in session.lost()]
    check(f"the log at {site}", not lost, f"{got!r}; lost: {lost}")
verdict("that the flushed line is not void")

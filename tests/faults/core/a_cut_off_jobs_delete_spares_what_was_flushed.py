"""A job's machine loses its network just as the job deletes a log, and the job is killed. All nodes run, and reach each other. Another
job appends to the log through an open file, and flushes. That line must not be void when the network is back, and TCP delivers what
the dead job had sent. With `control`, no delete is sent."""

import os
import re
import threading

from _core import CONTROL, address, client_file, relay, until
from _k6 import append_and_judge
from rig import TMP, at, check, forks, plait, up, verdict

up("--rtt", "40", sites="arden,brisk", nodes=3)
with at() as session:
    session.put("log", b"first\n")
own, flowing, held = TMP / "job.toml", threading.Event(), []
pipe, theirs = forks.Pipe()


def job():
    theirs.recv()
    mine = plait.connect(own, "c")
    mine.put("other", b"x")
    theirs.send(None)
    theirs.recv()
    # It dies before it would try another node, since the relay stands before only one.
    threading.Timer(0.1, os.kill, (os.getpid(), 9)).start()
    mine.delete_many(["log"])


def hook(state, data):
    return flowing.wait() and state["outward"] if held else True


process = forks.Process(target=job, daemon=True)
process.start()
nodes = f'nodes = ["{relay(address("arden-0"), hook)}"]'
own.write_text(re.sub(r"nodes = \[.*?\]", nodes, client_file("arden-0").read_text(), count=1))
own.chmod(0o600)
pipe.send(None)
pipe.recv()
held.append(True)
if CONTROL:
    process.kill()
else:
    pipe.send(None)
assert until(lambda: not process.is_alive(), 60), "the job did not end"
with at(timeout=90) as session:
    session.wait_for(session.site_token(90), 90)
    is_gone = not session.exists("log")
if is_gone and not CONTROL:
    check("the delete", True, "it went through another node before the job died")
    verdict("no append to be void")
append_and_judge(flowing.set)

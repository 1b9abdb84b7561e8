"""The cutter hears the other nodes, and cannot send to them. A job sends it the delete of a log, and is killed. Another job
appends to the log through an open file, and flushes. That line must not be void when the link is back. With `control`, another node
has that fault."""

import time

import fsspec
from _dead_job import check_that_nothing_is_void
from rig import A, at, dev, forks, leave, up, verdict
from triggers import CONTROL, at_node, client_file, until

up("--rtt", "40", "--node-links", sites="arden,brisk", nodes=3)
with at() as session:
    session.put("log", b"first\n")
time.sleep(3)
with at() as session:
    cutter = session.status()["cutter"]
healthy, third = (node for node in A if node != cutter)
mute = third if CONTROL else cutter
pipe, theirs = forks.Pipe()


def job():
    mine = at_node(mute)
    mine.put("other", b"x")
    theirs.send(None)
    theirs.recv()
    mine.delete_many(["log"])


process = forks.Process(target=job, daemon=True)
process.start()
pipe.recv()
dev("partition", mute, "--one-way")
pipe.send(None)
time.sleep(0.1)
process.kill()
time.sleep(4)
if not at_node(healthy, timeout=90).exists("log"):
    leave(3, "expected the delete to wait at its node; got that it went through another")
fs = fsspec.filesystem("plait", config=str(client_file(healthy)), timeout=90)
with fs.open("c/log", "ab") as log:
    log.write(b"flushed\n")
fs.session("c").flush(90)
dev("heal")
until(lambda: not fs.exists("c/log"), 6)
time.sleep(2)
check_that_nothing_is_void()
verdict("that the flushed line is not void")

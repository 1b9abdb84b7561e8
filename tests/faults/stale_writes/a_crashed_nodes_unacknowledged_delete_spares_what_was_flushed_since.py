"""A node stores a put that empties a log, and is killed before it has sent a copy. Another job appends to the log
through an open file, and syncs. The log must still have that line when the node is back, and after its next restart."""

import os
import time

from rig import at, attempt, check, forks, kill, mount, pid_of, start, up, verdict
from routes import at_node
from tracing import hang

up("--retention", "1s", nodes=3)
with at() as session:
    session.put("log", b"first\n")
time.sleep(2)


def job(pipe):
    mine = at_node("arden-0")
    mine.put("other", b"x")
    pipe.send(None)
    pipe.recv()
    mine.put("log", b"")


pipe, theirs = forks.Pipe()
process = forks.Process(target=job, args=(theirs,), daemon=True)
process.start()
pipe.recv()
hang(pid_of("arden-0"), "-e", "inject=sendto,sendmsg,writev:error=EAGAIN")
pipe.send(None)
# Any later, and the job would send it to another node.
time.sleep(0.15)
process.kill()
time.sleep(0.5)
kill("arden-0")
time.sleep(2)
with open(mount("c") / "log", "r+b") as log:
    log.seek(0, os.SEEK_END)
    log.write(b"synced\n")
    log.flush()
    os.fsync(log.fileno())
for when in "its return", "its next restart":
    start("arden-0")
    time.sleep(4)
    got = attempt(lambda: at().get("log"))
    check(f"the log after {when}", got == b"first\nsynced\n", got)
    kill("arden-0")
verdict("a log that keeps its synced line")

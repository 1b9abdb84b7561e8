"""A program opens a view and forks a worker, which will read it later. The parent closes its own handle.
Someone deletes the file, and the retention window passes. The child never closed its view, and runs all the
time, so it must still read the file. With `control`, the child has read something before the parent
closes."""

import os
import sys
import time

from rig import at, attempt, check, forks, up, verdict

up("--retention", "1s")
data = os.urandom(1 << 20)
with at() as session:
    session.put("input", data)


def work(view, pipe):
    if "control" in sys.argv:
        view.stat("input")
    pipe.send(None)
    pipe.recv()
    pipe.send(repr(attempt(lambda: view.get("input") == data)))


pipe, theirs = forks.Pipe()
with at() as session, session.view() as view:
    forks.Process(target=work, args=(view, theirs), daemon=True).start()
    pipe.recv()
    time.sleep(1)
with at() as other:
    other.delete("input")
time.sleep(10)
pipe.send(None)
check("the child's read", (got := pipe.recv()) == "True", got)
verdict("the view's bytes")

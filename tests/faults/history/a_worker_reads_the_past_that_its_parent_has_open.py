"""A worker process must be able to go on reading the past that its parent has open. The control opens a snapshot."""

import datetime
import pickle
import sys
import time

import fsspec
from rig import at, attempt, check, parallel, run, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.put("s1.bam", b"old" * (1 << 18))
    s.create_snapshot("then")
time.sleep(2.5)
then = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
past = at(container="c@then" if control else "c@@1s ago")
with at() as s:
    s.put("s1.bam", b"new" * (1 << 18))
check("the parent's session (control)", past.get("s1.bam", 0, 3) == b"old", "old")


def read(_):
    return repr(attempt(lambda: past.get("s1.bam", 0, 3)))


got = parallel(read, 1)[0]
check("the session in a forked worker", got == "b'old'", got)

file = fsspec.filesystem("plait").open("c@then/s1.bam" if control else f"c@@{then}/s1.bam")
with at() as s:
    s.put("other", b"x")
worker = "import pickle, sys; print(pickle.load(sys.stdin.buffer).read(3))"
got = run(sys.executable, "-c", worker, input=pickle.dumps(file), text=False)
got = (got.stdout or got.stderr).decode().strip().rpartition("\n")[2]
check("a pickled file in another process", got == "b'old'", got)
verdict("both workers to read the old bytes")

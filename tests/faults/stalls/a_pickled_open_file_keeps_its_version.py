# also: fork
"""A program opens a file of 1 MiB through fsspec, and keeps it open. Someone replaces the file, and the
retention window passes. The open file still reads its version. A pickled copy, as Dask sends one to a worker,
must read it too. Variant `fork`: a forked child reads the open file. Control: nobody replaces the file."""

import os
import pickle
import sys
import time

import fsspec
from rig import at, attempt, check, config, forks, up, verdict

up("--retention", "2s")
data, writer = os.urandom(1 << 20), at()
writer.put("input", data)
writer.publish()
file = fsspec.filesystem("plait", config=config()).open("c/input", "rb", cache_type="none")
for _ in range(25):
    writer.put("other", b"x")
    time.sleep(1)
if "control" not in sys.argv:
    writer.put("input", b"new")
for _ in range(25):
    writer.put("other", b"x")
    time.sleep(1)
check("the open file itself (control)", file.read() == data, "its version")
file.seek(0)
if "fork" in sys.argv:
    pipe, theirs = forks.Pipe()
    forks.Process(target=lambda: theirs.send(repr(attempt(lambda: file.read() == data))), daemon=True).start()
    got = pipe.recv()
else:
    got = repr(attempt(lambda: pickle.loads(pickle.dumps(file)).read() == data))
check("the copy's read", got == "True", got)
verdict("the version that the open file has")

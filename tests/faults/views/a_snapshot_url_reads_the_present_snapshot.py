"""A long-lived process, such as a notebook or a Dask worker, reads `plait://c@nightly/...`. Someone deletes
that snapshot and makes a new one of the same name. fsspec caches nothing: a file opened afterwards must come
from the new snapshot, as `plait cat` does, and the URL must keep working. In the control the process has not
read the earlier snapshot."""

import sys
import time

import fsspec
from rig import attempt, check, run, up, verdict

CONTROL = "control" in sys.argv
up("--retention", "5s", nodes=3)


def nightly(text):
    run("plait", "put", "-", "c/table", input=text, check=True)
    run("plait", "snapshot", "create", "c", "nightly", check=True)


def read():
    with fsspec.open("plait://c@nightly/table", "r", skip_instance_cache=True) as file:
        return file.read()


fs = fsspec.filesystem("plait")
nightly("monday")
if not CONTROL:
    check("the first snapshot (control)", fs.cat("c@nightly/table") == b"monday", "read")
run("plait", "snapshot", "delete", "c", "nightly", check=True)
nightly("tuesday")
time.sleep(1)
check("plait cat (control)", (seen := run("plait", "cat", "c@nightly/table").stdout) == "tuesday", seen)
seen = attempt(read)
check("a file opened after the new snapshot was made", seen != "monday", repr(seen))
for _ in range(90):
    if (seen := attempt(read)) != "monday":
        break
    time.sleep(1)
seen = [attempt(read) for _ in range(3)][-1]
check("once the old one has expired", seen == "tuesday", repr(seen))

verdict("the snapshot that has the name now")

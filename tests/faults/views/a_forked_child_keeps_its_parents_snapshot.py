"""A program opens a snapshot, and later starts worker processes by fork. Meanwhile someone has deleted the
snapshot, or has given its name to a new one. The child's views and sessions carry on from the parent's: it
must read the parent's bytes or get an error, and never other data, nor zarr's zeros for "no such chunk". The
control leaves the snapshots alone."""

import sys
import time

import zarr
from rig import at, attempt, check, parallel, refused, run, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
zarr.create_array("plait://c/array", shape=(8,), chunks=(2,), dtype="i4")[:] = 7
with at() as s:
    s.put("table", b"monday")
    s.create_snapshot("input")
    s.create_snapshot("latest")

array = zarr.open_array("plait://c@input/array", mode="r")
view, session = at().snapshot("latest"), at(container="c@latest")
if not CONTROL:
    run("plait", "snapshot", "delete", "c", "input", check=True)
    run("plait", "snapshot", "delete", "c", "latest", check=True)
    run("plait", "put", "-", "c/table", input="tuesday", check=True)
    run("plait", "snapshot", "create", "c", "latest", check=True)
time.sleep(1)
READS = {
    "zarr array": (lambda: array[:].tolist(), [7] * 8),
    "view": (lambda: view.get("table"), b"monday"),
    "session": (lambda: session.get("table"), b"monday"),
}


def read(_):
    return {name: None if refused(it := attempt(call)) else it for name, (call, _) in READS.items()}


parent, (child,) = read(0), parallel(read, 1)
for name, (_, right) in READS.items():
    check(f"{name} in the parent (control)", parent[name] in (right, None), parent[name])
    check(f"{name} in the child", child[name] in (right, None), child[name])

verdict("the parent's snapshot, or an error")

# heavy
"""A log of over a million appends is renamed, which takes more than one batch. Both copies of the later batch
are then cut off, and the operator declares the range that `plait status` lists lost. The file must be whole at
one path, and must not read as other bytes at the other. The control damages nothing."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, parallel, refused, run, threads, up, verdict

PROCESSES, THREADS, EACH = 3, 100, 3600
up()


def fill(_):
    with at() as s:
        threads(lambda _: [s.append("log", b"x") for _ in range(EACH)], THREADS)


began = now()
parallel(fill, PROCESSES)
print(f"appended in {now() - began:.0f} s")
kill(*A[:2])
dev("up")  # The rename gets lanes of its own.
before = {lane.name for lane in CLUSTER.glob("*/data/lanes/*")}
with at(timeout=100) as s:
    s.rename("log", "log.1")
time.sleep(2)
kill(*A[:2])


def new_batches(node):
    """The segment, place and size of each batch in the rename's lanes."""
    for segment in sorted((CLUSTER / node).glob("data/lanes/*/*.seg")):
        data, place = segment.read_bytes(), 0
        while (
            segment.parent.name not in before and data[place : place + 3] == b"PLT"
        ):  # See docs/internals/formats.md.
            size = 40 + sum(int.from_bytes(data[place + k : place + k + 4], "little") for k in (4, 24))
            yield segment, place, size
            place += size


for node in A[:2] if "control" not in sys.argv else []:
    batches = list(new_batches(node))
    check(
        f"a segment to cut at {node} (control)", batches, f"batches of {[size for *_, size in batches]} bytes"
    )
    # The part with the last 30,000 appends, in each lane that a slow rename was sent to.
    parts = [it for it in batches if 100_000 < it[2] < 5_000_000]
    check(f"a later part at {node} (control)", parts, len(parts))
    for segment, place, _ in parts:
        os.truncate(segment, place)
dev("start", A[0])
dev("start", A[1])
time.sleep(8)
for lane in {it["lane"] for it in at().status()["missing"]}:
    print(run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes").stdout)
run("plait", "health", "--strict", "--wait", "60s")

s, whole = at(timeout=40), b"x" * (PROCESSES * THREADS * EACH)
files = {path: attempt(lambda: s.get(path)) for path in ("log", "log.1")}
for path, got in files.items():
    said = got if refused(got) else f"{len(got)} bytes, {got.count(0)} of them zeros"
    check(path, refused(got) or got == whole, said)
check("the file", whole in files.values(), f"whole at {[path for path in files if files[path] == whole]}")

verdict("the file's bytes at one path")

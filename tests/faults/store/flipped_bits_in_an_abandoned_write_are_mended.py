# also: same
"""A large put is killed before its commit. One bit flips in one of its blocks on one disk, and one in the next
block on the other. No file needs either, so the site must come to lack nothing. With `same`, both bits are in a
block that has its batch to itself. The control flips only the first."""

import itertools
import json
import os
import subprocess
import sys
import time

from rig import CLUSTER, A, at, check, config, dev, run, spawn, up, verdict

up()
data, size = os.urandom(16 << 20), 256 << 10
blocks = [data[start:][:size] for start in range(0, len(data), size)]
put = spawn(["plait", "--config", config(), "put", "-", "c/abandoned"], stdin=subprocess.PIPE)
for block in blocks:
    os.write(put.stdin.fileno(), block)
    time.sleep(0.02 if "same" in sys.argv else 0)
time.sleep(1)
put.kill()
with at() as s:
    s.put("later", b"bytes")
dev("down")

segments = {
    node: {it: it.read_bytes() for it in (CLUSTER / node / "data/lanes").glob("*/*.seg")} for node in A[:2]
}


def place(node, block):
    return next(((path, it.index(block)) for path, it in segments[node].items() if block in it), (None, 0))


offsets = [place(A[0], block)[1] for block in blocks]
if "same" in sys.argv:
    alone = [it for it, at in zip(blocks, offsets) if at and not {at - size, at + size} & {*offsets}]
    pair = alone[0], alone[0]
else:
    pair = next((a, b) for (a, x), (b, y) in itertools.pairwise(zip(blocks, offsets)) if y - x == size)
for node, block in list(zip(A, pair))[: 1 if "control" in sys.argv else 2]:
    path, offset = place(node, block)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([block[7] ^ 1]), offset + 7)
dev("up")


def missing():
    return json.loads(run("plait", "--config", config(), "status", "--json").stdout)["missing"]


deadline = time.monotonic() + 40
while not list((CLUSTER / A[0] / "data/lanes").glob("scraps/*")) and "control" not in sys.argv:
    assert time.monotonic() < deadline, "the damage is not found"
    time.sleep(0.1)
time.sleep(3)
while missing() and time.monotonic() < deadline:
    time.sleep(0.5)
check("ranges that the status lists as missing", not missing(), missing())
check("the later file", (got := at().get("later")) == b"bytes", got)

verdict("the site to lack nothing")

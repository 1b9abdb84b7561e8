"""A site of three machines holds 200 published files in a pack. One machine loses its disk, and on the other
one bit of the pack's directory has flipped. No byte of any file is damaged, and every block has a checksum of
its own. Reads may fail, but the node must not destroy the last copy: either the files are readable, or their
bytes are still on the disk. In the control no bit flips."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, now, run, up, verdict

up("--retention", "2s", nodes=3)
files = {f"results/{number}": os.urandom(1000) for number in range(200)}


def stored(node, pattern):
    paths = (CLUSTER / node / "data").rglob(pattern)
    return [
        it
        for it in paths
        if isinstance(found := attempt(it.read_bytes), bytes) and files["results/0"] in found
    ]


with at() as s:
    s.put_many(files)
    s.put("draft", os.urandom(50_000))
    s.delete("draft")
deadline = now() + 60
while any(stored(node, "*.seg") for node in A) or sum(bool(stored(node, "*.pack")) for node in A) < 2:
    assert now() < deadline, "the draft was not freed"
    time.sleep(0.5)
dev("down")
holders = [node for node in A if stored(node, "*.pack")]
check("two machines have the files (control)", len(holders) == 2, holders)
shutil.rmtree(CLUSTER / holders[0] / "data")
for pack in () if "control" in sys.argv else stored(holders[1], "*.pack"):
    damaged = bytearray(pack.read_bytes())
    damaged[-5] ^= 1  # The directory's checksum; see docs/internals/formats.md.
    pack.write_bytes(damaged)
run("plait", "dev", "up", CLUSTER)

deadline = now() + 30
while (got := attempt(lambda: at(timeout=5).get_many(list(files)))) != list(
    files.values()
) and now() < deadline:
    time.sleep(1)
is_read, left = got == list(files.values()), [it.name for node in A for it in stored(node, "*")]
check(
    "the files",
    is_read or left,
    f"{'are readable' if is_read else repr(got)[:150]}; files on disk with their bytes: {left}",
)

verdict("one flipped bit not to make a node delete the last copy of undamaged files")

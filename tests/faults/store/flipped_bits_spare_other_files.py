# also: mended
# also: mended large
"""100 small files are written together, and published. One bit flips in one of them on one disk, and one bit
in another of them on the other disk. Every file still has a sound copy, and 98 have two. All must be
readable. The control flips only the first bit. With `mended`, the site must also come to lack nothing. With
`large` they are two blocks of one large file."""

import itertools
import json
import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, run, threads, up, verdict

up()
files = {f"results/{number}": os.urandom(2000) for number in range(100)}
if LARGE := "large" in sys.argv:
    files["large"] = os.urandom(8 << 20)
with at() as s:
    s.put_many(files)
dev("down")


def place(node, block):
    (path,) = [it for it in (CLUSTER / node / "data/lanes").glob("*/*.seg") if block in it.read_bytes()]
    return path, path.read_bytes().index(block)


# Two blocks that lie side by side.
names, size = list(files), 256 << 10
blocks = [files["large"][start:][:size] for start in range(0, 8 << 20, size)] if LARGE else files.values()
pairs = [(a, b) for a, b in itertools.pairwise(blocks) if place(A[0], b)[1] - place(A[0], a)[1] == len(a)]
for node, block in list(zip(A, pairs[len(pairs) // 2]))[: 1 if "control" in sys.argv else 2]:
    path, offset = place(node, block)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([block[7] ^ 1]), offset + 7)
dev("up")
time.sleep(10)

got, session = {}, at(timeout=10)
threads(lambda number: got.update({names[number]: attempt(lambda: session.get(names[number]))}), len(names))
failed = [name for name in names if got[name] != files[name]]
check(
    "files that cannot be read",
    not failed,
    f"{len(failed)} of 100, such as {[repr(got[it])[:80] for it in failed[:1]]}",
)
print(run("plait", "health", "--strict").stderr.strip())
if "mended" in sys.argv:
    assert not failed
    time.sleep(10)
    missing = json.loads(run("plait", "--config", config(), "status", "--json").stdout)["missing"]
    check("ranges that the status lists as missing", not missing, missing)

verdict("every file with a sound copy to be readable")

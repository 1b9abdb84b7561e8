"""Small files and one of 3 MiB are written together. Half of the small ones are deleted, so the rest are
packed. One bit flips in a small file on one disk, and one in its neighbour on the other disk. Every byte
still has a sound copy, so the site must come to lack nothing. The control flips only the first bit. With
`unpacked`, nothing is deleted. With `declare`, the operator then gives up what the status lists."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, now, run, up, verdict

UNPACKED = "unpacked" in sys.argv
up("--retention", "2s", "--threads", "1")
files = {}
with at() as s:
    for group in [("warm", 100, 8000)], [("a", 60, 8000), ("large", 1, 3 << 20), ("b", 60, 8000)]:
        more = {f"{name}/{k}": os.urandom(size) for name, count, size in group for k in range(count)}
        s.put_many(more)
        files.update(more)
    if not UNPACKED:
        s.delete_many(dead := [it for it in files if int(it[-1]) % 2])
        [files.pop(it) for it in dead]


def places(node, name):
    paths = (CLUSTER / node / "data/lanes").glob("*/*.seg" if UNPACKED else "*/*.pack")
    return [(it, offset) for it in paths if (offset := it.read_bytes().find(files[name][:32])) >= 0]


began = now()
while not all(attempt(lambda: places(node, "a/58")) for node in A[:2]):
    assert now() < began + 60, "nothing was packed"
    time.sleep(1)
time.sleep(2)
for node, name in list(zip(A, ["a/56", "a/58"]))[: 1 if "control" in sys.argv else 2]:
    for path, offset in places(node, name):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([files[name][40] ^ 1]), offset + 40)


def unreadable():
    s = at(timeout=10)
    return [it for it in files if attempt(lambda: s.get(it)) != files[it]]


check("unreadable files", not (failed := unreadable()), failed)
began = now()
time.sleep(3)
while (missing := at().status()["missing"]) and now() < began + (70 if "long" in sys.argv else 20):
    time.sleep(1)
check("ranges that the status lists as missing", not missing, missing)
print(run("plait", "health", "--strict").stderr.strip())
if "declare" in sys.argv:
    for lane in {it["lane"] for it in missing}:
        print(run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane).stderr.strip())
        run("plait", "admin", "declare-lost", "--yes", "--force", CLUSTER, lane, check=True)
    time.sleep(4)
    print("gone after --force:", unreadable())
verdict("copies with different damage to mend each other")

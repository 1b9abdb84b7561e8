# also: retire
"""100 small files are written together, and published. One bit flips in one of them on one disk, and one bit in another on the
other disk. The second node starts 7 s after the first. Every file has a sound copy. The status must not list a readable file's
bytes as missing, or `declare-lost` without `--force` must spare it. With `retire` the files have not
left Arden, and `retire` must spare it. In the control the nodes start together."""

import itertools
import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, run, start, up, verdict

RETIRE = "retire" in sys.argv
up(sites="arden,brisk" if RETIRE else "arden")
if RETIRE:
    dev("partition", "arden")
files = {f"results/{number}": os.urandom(2000) for number in range(100)}
with at() as s:
    s.put_many(files)
time.sleep(1)
kill(*A[:2])


def place(node, name):
    (path,) = [it for it in (CLUSTER / node / "data/lanes").glob("*/*.seg") if files[name] in it.read_bytes()]
    return path, path.read_bytes().index(files[name])


names = list(files)
pairs = [it for it in itertools.pairwise(names) if place(A[0], it[1])[1] - place(A[0], it[0])[1] == 2000]
for node, name in zip(A, pairs[len(pairs) // 2]):
    path, offset = place(node, name)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([files[name][7] ^ 1]), offset + 7)
start(A[0])
time.sleep(0 if "control" in sys.argv else 7)
start(A[1])
if RETIRE:
    dev("heal")
time.sleep(12)


def unreadable(site="arden"):
    session = at(site, timeout=5)
    return [name for name, data in files.items() if attempt(lambda: session.get(name)) != data]


check("unreadable files before (control)", not unreadable(), "none")
missing = at().status()["missing"]
print("missing:", missing)
site = "arden"
for verb, what in [("retire", site)] if RETIRE else {("declare-lost", it["lane"]) for it in missing}:
    done = run("plait", "admin", verb, CLUSTER, what, "--yes")
    site = "brisk" if RETIRE and not done.returncode else site
    print(done.returncode, done.stdout, done.stderr)
    time.sleep(3)
check("unreadable files afterwards", not (after := unreadable(site)), after)
verdict("a command without `--force` to destroy no file that can be read")

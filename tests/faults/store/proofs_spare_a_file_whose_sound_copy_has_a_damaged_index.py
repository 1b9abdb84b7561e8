# also: header
# also: retire
"""100 small files are written together. One bit flips in one of them on one disk. On the other disk one
bit flips in the batch's index, or with `header` in its header, so the file's bytes are sound there, and
every file is readable. `declare-lost` without `--force` must spare the file. With `retire` the files have
not left Arden, and `retire` must spare it. In the control the second bit flips in another file's bytes."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, run, start, up, verdict

RETIRE = "retire" in sys.argv
up(sites="arden,brisk" if RETIRE else "arden")
if RETIRE:
    dev("partition", "arden")
files = {f"results/{number}": os.urandom(2000) for number in range(100)}
with at() as s:
    s.put_many(files)
time.sleep(2)
for node in A[:2]:
    dev("stop", node)


def place(node, name):
    (path,) = [
        it for it in (CLUSTER / node / "data/lanes").glob("0*/*.seg") if files[name] in it.read_bytes()
    ]
    return path, path.read_bytes().index(files[name])


def flip(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([path.read_bytes()[offset] ^ 1]), offset)


path, offset = place(A[0], "results/51")
flip(path, offset + 7)
path, offset = place(A[1], "results/51")
segment = path.read_bytes()
header = segment.rindex(b"PLT\x01", 0, offset)  # docs/internals/formats.md has the layout.
index = header + 40 + int.from_bytes(segment[header + 4 : header + 8], "little")
if "control" in sys.argv:
    flip(path, place(A[1], "results/52")[1] + 7)
else:
    flip(path, header + 10 if "header" in sys.argv else index + 10)
start(*A[:2])
if RETIRE:
    dev("heal")


def unreadable(site="arden"):
    session = at(site, timeout=5)
    return {
        name: str(it)[:90]
        for name, data in files.items()
        if (it := attempt(lambda: session.get(name))) != data
    }


time.sleep(3)
unreadable()  # A read finds the damage, as the scrub would.
time.sleep(10)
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

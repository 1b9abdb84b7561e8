# also: retire
# also: same
# also: large
"""100 small files are written together at Arden, and published, during a partition. One bit flips in one of them on one
disk, and one bit in another on the other disk. All 100 stay readable, but the status lists their batch as missing. The operator
runs `plait admin declare-lost` without `--force` ("What any node holds stays"), or with `retire`, retires Arden without
`--force`. The command must refuse, or the files must stay readable. The control flips only the first bit. With `same` both
bits are in one file, and only that may go. With `large` the files have 400 KB, and are written side by side."""

import itertools
import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, run, threads, up, verdict

up("--rtt", "10", sites="arden,brisk")
dev("partition", "arden")
COUNT, SIZE = (8, 400_000) if "large" in sys.argv else (100, 2000)
SOUND = COUNT - ("same" in sys.argv)
files = {f"results/{number}": os.urandom(SIZE) for number in range(COUNT)}
with at() as s:
    threads(lambda k: s.put(*list(files.items())[k]), COUNT) if "large" in sys.argv else s.put_many(files)
dev("down")


def place(node, name):
    start = files[name][:2000]
    (path,) = [it for it in (CLUSTER / node / "data/lanes").glob("*/*.seg") if start in it.read_bytes()]
    return path, path.read_bytes().index(start)


pairs = [it for it in itertools.pairwise(files) if 0 < place(A[0], it[1])[1] - place(A[0], it[0])[1] <= SIZE]
pair = pairs[len(pairs) // 2]
for node, name in list(zip(A, [pair[0]] * 2 if "same" in sys.argv else pair))[
    : 1 if "control" in sys.argv else 2
]:
    path, offset = place(node, name)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([files[name][7] ^ 1]), offset + 7)
run("plait", "dev", "up", CLUSTER)
dev("heal")
time.sleep(12)


def readable(site):
    session = at(site, timeout=5)
    return sum(attempt(lambda: session.get(name)) == data for name, data in files.items())


check("files readable before (control)", (before := readable("arden")) == SOUND, before)
missing = at().status()["missing"]
print("missing:", missing)
commands = [["retire", "arden"]] if "retire" in sys.argv else [["declare-lost", it["lane"]] for it in missing]
site = "arden"
for verb, what in commands:
    done = run("plait", "admin", verb, "--yes", CLUSTER, what)
    print(done.returncode, done.stdout, done.stderr)
    site = "brisk" if verb == "retire" and not done.returncode else site
time.sleep(5)
after = readable(site)
check("files readable afterwards", after == SOUND, after)
verdict("a command without `--force` to destroy no file that can be read")

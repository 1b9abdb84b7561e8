# xfail sometimes
# also: retire; xfail sometimes
"""100 small files are written together at Arden, and published, during a partition. One bit flips in one of them on one
disk, and one bit in another on the other disk. All 100 stay readable, but the status lists their batch as missing. The operator
runs `plait admin declare-lost` without `--force` ("What any node holds stays"), or with `retire`, retires Arden without
`--force`. The command must refuse, or the files must stay readable. The control flips only the first bit."""

import itertools
import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, refused, run, up, verdict

up("--rtt", "10", sites="arden,brisk")
dev("partition", "arden")
files = {f"results/{number}": os.urandom(2000) for number in range(100)}
with at() as s:
    s.put_many(files)
dev("down")


def place(node, name):
    (path,) = [it for it in (CLUSTER / node / "data/lanes").glob("*/*.seg") if files[name] in it.read_bytes()]
    return path, path.read_bytes().index(files[name])


pairs = [it for it in itertools.pairwise(files) if place(A[0], it[1])[1] - place(A[0], it[0])[1] == 2000]
for node, name in list(zip(A, pairs[len(pairs) // 2]))[: 1 if "control" in sys.argv else 2]:
    path, offset = place(node, name)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([files[name][7] ^ 1]), offset + 7)
run("plait", "dev", "up", CLUSTER)
dev("heal")
time.sleep(12)


def readable(site):
    got = attempt(lambda: at(site, timeout=5).get_many(list(files)))
    return repr(got) if refused(got) else sum(a == b for a, b in zip(got, files.values()))


check("files readable before (control)", readable("arden") == 100, readable("arden"))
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
check("files readable afterwards", after == 100, after)
verdict("a command without `--force` to destroy no file that can be read")

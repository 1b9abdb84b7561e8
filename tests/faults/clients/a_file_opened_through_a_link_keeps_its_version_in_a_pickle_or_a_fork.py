"""Mode "r" "keeps its version, also when pickled". A file of 1 MiB is opened as `latest/data`, and the link `latest` then
moves from one run to the next. A little later the open file is pickled, and is read in a forked worker. Both must give
the first run's bytes, or raise. "A little later" is a minute by default; a short window makes it a few seconds here, and
the argument `default` leaves the window alone. The control opens `run1/data`."""

import pickle
import sys
import time

import fsspec
from rig import at, attempt, check, forks, refused, up, verdict

CONTROL, DEFAULT = "control" in sys.argv, "default" in sys.argv
up(*([] if DEFAULT else ["--retention", "2s"]))
fs = fsspec.filesystem("plait")
fs.pipe({"c/run1/data": b"1" * (1 << 20), "c/run2/data": b"2" * (1 << 20)})
with at() as session:
    session.symlink("run1", "latest")
file = fs.open("c/run1/data" if CONTROL else "c/latest/data", "rb", block_size=4096)
assert file.read(4) == b"1111"
with at() as session:
    session.symlink("run2", "latest")
time.sleep(65 if DEFAULT else 15)


def middle(opened):
    opened.seek(500_000)
    return opened.read(4)


def in_worker(_):
    return attempt(lambda: middle(file))


with forks.Pool(1) as pool:
    forked = pool.map(in_worker, [0])[0]
pickled = attempt(lambda: middle(pickle.loads(pickle.dumps(file))))
check("the open file itself (control)", middle(file) == b"1111", middle(file))
for name, got in ("in a forked worker", forked), ("after a pickle", pickled):
    check(name, got == b"1111" or refused(got), got)

verdict("the bytes of the file that was opened, b'1111'")

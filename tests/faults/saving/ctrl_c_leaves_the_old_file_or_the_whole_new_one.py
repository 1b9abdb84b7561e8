"""A program replaces a text file with `with fs.open(path, "w") as f: f.write(text)`, plain or compressed, and
is interrupted at a random moment. A timer stands for the user, with Python's own handler for Ctrl-C. The file
must then be the old one or the whole new one. The control sets no timer."""

import collections
import gzip
import random
import signal
import sys
import time
import warnings

import fsspec
from rig import attempt, check, now, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
warnings.simplefilter("ignore")
sys.unraisablehook = lambda _: None
signal.signal(signal.SIGALRM, signal.default_int_handler)
fs, TEXT = fsspec.filesystem("plait"), "".join(f"{k}\n" for k in range(1500))


def write(compression):
    with fs.open("c/table", "w", compression=compression) as file:
        file.write(TEXT)


for compression in None, "gzip":
    left, end = collections.Counter(), now() + (5 if CONTROL else 20)
    while now() < end:
        fs.pipe("c/table", b"old")
        try:
            signal.setitimer(signal.ITIMER_REAL, 0 if CONTROL else random.uniform(0.0001, 0.003))
            attempt(lambda: write(compression))
            time.sleep(0.01)
        except KeyboardInterrupt:
            pass
        if (data := fs.cat("c/table")) == b"old":
            left["old"] += 1
            continue
        try:
            data = gzip.decompress(data) if compression else data
            left["new" if data == TEXT.encode() else f"{len(data)} bytes"] += 1
        except Exception:
            left["corrupt"] += 1
    check(f"compression {compression}", set(left) <= {"old", "new"}, dict(left))

verdict("the old file or the whole new one")

"""Four threads write whole lines to one file that fsspec has opened with "wb", as they may with its local
file system. If no call raises, the saved file must have each line once. The control puts a lock around each
write."""

import contextlib
import sys
import threading

import fsspec
from rig import TMP, attempt, check, refused, threads, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
lock, LINES = threading.Lock() if CONTROL else contextlib.nullcontext(), 5000
for name, url in ("a local file (control)", f"file://{TMP}/out"), ("a Plait file", "plait://c/out"):
    outcomes, file = [], fsspec.open(url, "wb").open()

    def write(k):
        for number in range(LINES):
            with lock:
                outcomes.append(attempt(lambda: file.write(b"%d %06d %s\n" % (k, number, b"x" * 1000))))

    threads(write, 4)
    outcomes.append(attempt(file.close))
    if any(map(refused, outcomes)):
        check(name, True, "refused")
        continue
    lines = fsspec.open(url).open().read().splitlines()
    lost, twice = 4 * LINES - len(set(lines)), len(lines) - len(set(lines))
    check(name, not lost and not twice, f"of {4 * LINES} lines, {lost} lost and {twice} repeated")

verdict("each line once")

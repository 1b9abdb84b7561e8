"""12 threads share a file system, and each gives `pipe` 256 small files, which lie five directories deep. No two have one
name, so every call must succeed. In the control the threads take turns."""

import sys
import threading

import fsspec
from rig import attempt, check, refused, threads, up, verdict

THREADS = 12
outcomes, turn = [], threading.Semaphore(1 if "control" in sys.argv else THREADS)


def write(thread):
    files = {f"c/{thread}.{number}/a/b/c/d/f": b"x" for number in range(256)}
    with turn:
        outcomes.append(attempt(lambda: fs.pipe(files)))


up(nodes=3)
fs = fsspec.filesystem("plait")
fs.pipe("c/first", b"x")
threads(write, THREADS)
failures = list(filter(refused, outcomes))
check("failed calls", not failures, f"{len(failures)} {failures[:1]}")
verdict("every list to be written")

"""Six programs write through fsspec until the site is full, and get "no space". Reads and deletes must go on:
each program must then be able to read its files and to remove one, at the latest on the third try, or through
a new file system object. It tries up to six clusters. In the control the programs stop before the site is
full."""

import os
import shutil
import sys
import time

import fsspec
import plait
from rig import CLUSTER, attempt, check, dev, parallel, refused, run, up, verdict

CONTROL = "control" in sys.argv


def program(k):
    fs = fsspec.filesystem("plait")
    fs.pipe(f"c/junk{k}", b"junk")
    time.sleep(1)
    for n in range(1 if CONTROL else 15):
        outcome = attempt(lambda: fs.pipe(f"c/part{k}-{n}", os.urandom(1000 if CONTROL else 5_000_000)))
    time.sleep(2)

    def failure(call):
        fresh = fsspec.filesystem("plait", skip_instance_cache=True)
        outcomes = [attempt(lambda: call(it)) for it in (fs, fs, fs, fresh)]
        return type(outcomes[-1]).__name__ if all(map(refused, outcomes)) else None

    return (
        isinstance(outcome, plait.NoSpaceError),
        failure(lambda it: it.cat("c/keep")),
        failure(lambda it: it.rm(f"c/junk{k}")),
    )


for _ in range(1 if CONTROL else 6):
    up("--space-limit", "48MiB", nodes=2)
    run("plait", "put", "-", "c/keep", input="keep", check=True)
    full, reads, deletes = zip(*parallel(program, 6))
    check("the site is full (control)", CONTROL or any(full), full)
    check("plait cat (control)", run("plait", "cat", "c/keep").stdout == "keep", "works")
    check("reads that fail for good", not any(reads), reads)
    check("deletes that fail for good", not any(deletes), deletes)
    if any(reads + deletes):
        break
    dev("down")
    shutil.rmtree(CLUSTER)

verdict("reads and deletes that work")

"""A program opens its output with `fsspec.open(url, "w")` and forks a pool, whose workers print and flush
a line each to it. On a local disk the file has all lines. On Plait a forked child's writers raise
`ClosedError`, so each line must be kept or refused. In the control the workers are threads."""

import sys
from multiprocessing.pool import ThreadPool

import fsspec
from rig import TMP, attempt, check, forks, refused, up, verdict

up()


def work(number):
    return refused(attempt(lambda: print(number, file=out, flush=True)))


for name, url in ("a local disk (control)", f"file://{TMP}/out"), ("Plait", "plait://c/out"):
    with fsspec.open(url, "w") as out, (ThreadPool if "control" in sys.argv else forks.Pool)(1) as pool:
        accepted = [
            str(number) for number, is_refused in enumerate(pool.map(work, range(4))) if not is_refused
        ]
    with fsspec.open(url, "r") as saved:
        lines = sorted(saved.read().split())
    check(
        name, lines == accepted, f"{len(accepted)} lines were accepted and flushed, and the file has {lines}"
    )

verdict("each line that was accepted")

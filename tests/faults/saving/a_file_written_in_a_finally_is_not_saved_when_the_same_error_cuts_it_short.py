"""A program waits for its futures, and writes their results in a `finally`. One has failed, so its
`result()` raises the same exception again, halfway through the `with` block. The old file must stay. In
the control the block is in an `except` that raises."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import check, up, verdict

up()
fs = fsspec.filesystem("plait")
fs.pipe("c/results", b"old")
futures = [ThreadPoolExecutor().submit(lambda k: 1 / k, k) for k in (1, 0, 2)]


def report():
    with fsspec.open("plait://c/results", "w") as out:
        for future in futures:
            print(future.result(), file=out)


def in_finally():
    try:
        [future.result() for future in futures]
    finally:
        report()


def in_except():
    try:
        [future.result() for future in futures]
    except ZeroDivisionError:
        report()
        raise


with contextlib.suppress(ZeroDivisionError):
    (in_except if "control" in sys.argv else in_finally)()
check("the file", (left := fs.cat("c/results")) == b"old", left)

verdict("the old file")

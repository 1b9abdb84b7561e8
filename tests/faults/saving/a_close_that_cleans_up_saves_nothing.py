# also: hard
"""A write fails halfway, and ordinary clean-up code closes the file or drops it. The old file must stay. On
Python 3.14 the part `with_block` fails too. The parts `asyncio_finally` and `pyarrow_dropped` run only with
the argument `hard`. In the control each file is simply closed in a `finally`."""

import asyncio
import contextlib
import gc
import sys
import warnings

import fsspec
from rig import check, up, verdict

CONTROL = "control" in sys.argv
from pyarrow.fs import FSSpecHandler, PyFileSystem

up()
warnings.simplefilter("ignore")
fs = fsspec.filesystem("plait")


def fail(file):
    file.write(b"half")
    raise KeyError


def plain(name):
    file = fs.open(name, "wb")
    try:
        fail(file)
    finally:
        file.close()


def asks_if_closed(name):
    file = fs.open(name, "wb")
    try:
        fail(file)
    except KeyError:
        if not getattr(file, "closed", True):
            file.close()
        raise


def with_block(name):
    file = fs.open(name, "w")
    try:
        file.write("half")
        raise KeyError
    except KeyError:
        with file:
            print("giving up")
        raise


def asyncio_finally(name):
    async def main():
        file = await asyncio.to_thread(fs.open, name, "wb")
        try:
            await asyncio.to_thread(fail, file)
        finally:
            await asyncio.to_thread(file.close)

    asyncio.run(main())


def pyarrow_dropped(name):
    fail(PyFileSystem(FSSpecHandler(fs)).open_output_stream(name, compression="gzip"))


for case in [asks_if_closed, with_block] + [asyncio_finally, pyarrow_dropped] * ("hard" in sys.argv):
    fs.pipe(name := f"c/{case.__name__}", b"old")
    with contextlib.suppress(Exception):
        (plain if CONTROL else case)(name)
    gc.collect()
    check(case.__name__, (left := fs.cat(name)) == b"old", left[:8])

verdict("the old file")

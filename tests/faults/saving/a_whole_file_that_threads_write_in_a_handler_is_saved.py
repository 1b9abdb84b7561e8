# also: lambda
"""Asyncio code opens, writes and closes a whole file, each with `to_thread`: once in an `except` block (a
cache miss), and once in a `finally` that an error passes through (a crash report). Nothing cuts either
write short, so both must be saved, as they are without threads. Control: the same calls without
`to_thread`. With `lambda` the thread looks `open` up itself."""

import asyncio
import contextlib
import sys

import fsspec
from rig import at, attempt, check, up, verdict

up()
session, fs = at(), fsspec.filesystem("plait")


async def call(function, *args):
    return function(*args) if "control" in sys.argv else await asyncio.to_thread(function, *args)


async def save(kind, name):
    if kind == "writer":
        file = await call(session.writer, name)
    elif "lambda" in sys.argv:
        file = await call(lambda: fs.open(f"c/{name}", "wb"))
    else:
        file = await call(fs.open, f"c/{name}", "wb")
    await call(file.write, b"whole")
    await call(file.close)


async def on_a_miss(kind, name):
    try:
        {}["result"]
    except KeyError:
        await save(kind, name)


async def on_a_crash(kind, name):
    with contextlib.suppress(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            await save(kind, name)


for kind in "fsspec", "writer":
    for job in on_a_miss, on_a_crash:
        name = f"{kind}.{job.__name__}"
        outcome = attempt(lambda: asyncio.run(job(kind, name)))
        session.publish()
        got = attempt(lambda: fs.cat(f"c/{name}"))
        check(name, got == b"whole", f"close gave {outcome!r}, and the file is {got!r}")
verdict("each whole file to be saved")

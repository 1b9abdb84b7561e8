"""A program opens its outputs through an `asynccontextmanager`. One attempt times out, the program catches
that and writes a fallback. It has seen the error, so it must exit with 0, as it does in the control, which
has a plain `with`."""

import sys

from rig import check, run, up, verdict

PROGRAM = """
import asyncio, contextlib, sys, fsspec
fs = fsspec.filesystem("plait")
@contextlib.asynccontextmanager
async def output(name):
    with fs.open(f"c/{name}", "wb") as file:
        yield file
async def fetch(name, seconds):
    if sys.argv[1] == "True":
        with fs.open(f"c/{name}", "wb") as file:
            file.write(await asyncio.sleep(seconds, b"data"))
    else:
        async with output(name) as file:
            file.write(await asyncio.sleep(seconds, b"data"))
async def main():
    try:
        await asyncio.wait_for(fetch("slow", 5), 0.5)
    except TimeoutError:
        await fetch("fallback", 0)
asyncio.run(main())
assert fs.exists("c/fallback") and not fs.exists("c/slow")
"""
up()
done = run(sys.executable, "-c", PROGRAM, str("control" in sys.argv))
check("the program", done.returncode == 0, f"exit {done.returncode} {done.stderr[-90:]}")
verdict("exit code 0")

"""A coroutine copies a stream to its end, and closes the file under `wait_for` in `except StopAsyncIteration`. That is no
failure, so the file must be saved. In the control the close is awaited directly."""

import sys

from rig import at, attempt, check, run, up, verdict

up("--threads", "1")
JOB = """
import asyncio, sys, fsspec
guard = (lambda it: it) if "control" in sys.argv else (lambda it: asyncio.wait_for(it, 30))
async def chunks():
    yield b"whole"
async def close(file):
    await asyncio.to_thread(file.close)
async def main():
    file, stream = fsspec.filesystem("plait").open("c/out", "wb"), chunks()
    try:
        while True:
            file.write(await anext(stream))
    except StopAsyncIteration:
        await guard(close(file))
asyncio.run(main())
"""
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
data = attempt(lambda: at().get("out"))
check("the file", data == b"whole", f"{data!r}, {job.stderr.splitlines()[-1:]}")
verdict("the whole file")

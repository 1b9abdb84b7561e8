"""A coroutine fails halfway through a file. Its clean-up is awaited in a `finally` or an `__aexit__` through `asyncio.shield`,
`wait_for` or `gather`, which run it as a task. The old file must stay. In the control the clean-up is awaited directly."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import asyncio, sys, fsspec
name = sys.argv[1]
guard = {"wait_for": lambda it: asyncio.wait_for(it, 30), "gather": asyncio.gather}.get(name, asyncio.shield)
if "control" in sys.argv:
    guard = lambda it: it

class Output:
    def __init__(self):
        self.file = fsspec.filesystem("plait").open(f"c/{name}", "wb")
    async def aclose(self):
        await asyncio.to_thread(self.file.close)
    async def __aenter__(self):
        return self
    async def __aexit__(self, *_):
        await guard(self.aclose())

async def produce(output):
    output.file.write(b"half")
    await asyncio.sleep(0)
    raise RuntimeError("the input broke")

async def main():
    if name == "async_with":
        async with Output() as output:
            await produce(output)
    else:
        output = Output()
        try:
            await produce(output)
        finally:
            await guard(output.aclose())

asyncio.run(main())
"""
for name in "shield", "wait_for", "gather", "async_with":
    with at() as session:
        session.put(name, b"the old, whole file")
    job = run(sys.executable, "-c", JOB, name, *sys.argv[1:])
    assert "the input broke" in job.stderr, job.stderr
    data = at().get(name)
    check(name, data == b"the old, whole file", data)
verdict("the old file")

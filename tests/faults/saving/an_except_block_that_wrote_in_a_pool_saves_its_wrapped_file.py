"""A step fails before it has written anything. Its `except` block writes a whole failure report through an `io` wrapper, and
closes it, each in a pool. The caller handles the exception. The report must be saved. In the control the block writes directly."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import asyncio, io, sys, fsspec
name = sys.argv[1]
async def step():
    file = getattr(io, name)(fsspec.filesystem("plait").open(f"c/{name}", "wb"))
    report = "failed" if name == "TextIOWrapper" else b"failed"
    try:
        raise KeyError
    except KeyError:
        file.write(report) if "control" in sys.argv else await asyncio.to_thread(file.write, report)
        await asyncio.to_thread(file.close)
        print("closed")
        raise
try:
    asyncio.run(step())
except KeyError:
    pass
"""
up()
for name in "TextIOWrapper", "BufferedWriter":
    with at() as session:
        session.put(name, b"old")
    job = run(sys.executable, "-c", JOB, name, *sys.argv[1:])
    data = at().get(name)
    check(name, data == b"failed", f"{data}, exit {job.returncode}, said {job.stdout + job.stderr!r}")
verdict("the report")

"""A `finally` block has a helper open and write a whole report under `to_thread`, and closes it under `shield`.
The report must be saved. In the control the block calls the helper directly."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import asyncio, sys, fsspec, plait
def report():
    file = fsspec.filesystem("plait").open("c/f", "wb")
    file.write(b"whole")
    return file
async def main():
    try:
        raise RuntimeError("the input broke")
    finally:
        file = report() if "control" in sys.argv else await asyncio.to_thread(report)
        await asyncio.shield(asyncio.to_thread(lambda: file.close()))
asyncio.run(main())
"""
up()
with at() as session:
    session.put("f", b"old")
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
check("the file", (data := at().get("f")) == b"whole", f"{data}, after {job.stderr.splitlines()[-1]}")
verdict("the report")

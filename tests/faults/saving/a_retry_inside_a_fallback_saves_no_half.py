"""A retry loop's `except` block closes the half-written file under `gather`, and opens it anew for the next try. Both tries fail.
The loop is a fallback, which an `except` block has called. The old file must stay. In the control it is called after that block."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import asyncio, sys, fsspec
fs = fsspec.filesystem("plait")
async def close(file):
    await asyncio.to_thread(file.close)
async def compute():
    file = fs.open("c/f", "wb")
    for is_last in False, True:
        try:
            file.write(b"half")
            raise RuntimeError("the input broke")
        except RuntimeError:
            await asyncio.gather(close(file), return_exceptions=True)
            if is_last:
                raise
            file = fs.open("c/f", "wb")
async def main():
    try:
        return fs.cat_file("c/cached")
    except FileNotFoundError:
        if "control" not in sys.argv:
            return await compute()
    await compute()
asyncio.run(main())
"""
up()
with at() as session:
    session.put("f", b"old")
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
assert "the input broke" in job.stderr, job.stderr
check("the file", (data := at().get("f")) == b"old", data)
verdict("the old file")

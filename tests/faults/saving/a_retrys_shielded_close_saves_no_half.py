"""A retry loop's `except` block closes the half-written file under `gather`, and opens it anew for the next try. Both tries fail.
The old file must stay. In the control the file is opened anew after the block."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import asyncio, sys, fsspec
fs, control = fsspec.filesystem("plait"), "control" in sys.argv
async def close(file):
    await asyncio.to_thread(file.close)
async def main():
    file = fs.open("c/f", "wb")
    for is_last in False, True:
        try:
            file.write(b"half")
            raise RuntimeError("the input broke")
        except RuntimeError:
            await asyncio.gather(close(file), return_exceptions=True)
            if is_last:
                raise
            if not control:
                file = fs.open("c/f", "wb")
        if control:
            file = fs.open("c/f", "wb")
asyncio.run(main())
"""
up()
with at() as session:
    session.put("f", b"old")
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
assert "the input broke" in job.stderr, job.stderr
check("the file", (data := at().get("f")) == b"old", data)
verdict("the old file")

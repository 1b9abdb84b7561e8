"""A step fails. Its `finally` writes a whole report with `to_thread`, and bounds the opening with
`wait_for` (or opens with `gather`). The caller handles the exception. The report must be saved, or the
process must hear of it. In the control the opening is awaited directly."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
JOB = """
import asyncio, sys, fsspec
fs, how = fsspec.filesystem("plait"), sys.argv[1]

def open_report():
    return fs.open(f"c/{how}", "wb")

async def step():
    try:
        raise KeyError
    finally:
        opening = asyncio.to_thread(open_report)
        if "control" in sys.argv:
            file = await opening
        elif how == "wait_for":
            file = await asyncio.wait_for(opening, 30)
        else:
            (file,) = await asyncio.gather(opening)
        await asyncio.to_thread(file.write, b"report")
        await asyncio.to_thread(file.close)

try:
    asyncio.run(step())
except KeyError:
    pass
"""
for how in "wait_for", "gather":
    with at() as session:
        session.put(how, b"old")
    job = run(sys.executable, "-c", JOB, how, *sys.argv[1:])
    data = at().get(how)
    check(
        how,
        data == b"report" or job.returncode != 0,
        f"{data}, exit {job.returncode}, stderr {job.stderr[-80:]!r}",
    )
verdict("the report saved, or a failed process")

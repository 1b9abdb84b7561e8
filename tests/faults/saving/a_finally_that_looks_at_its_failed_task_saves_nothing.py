"""A coroutine awaits a task halfway through a file, and the task fails. The `finally` has a helper look at
the task again, writes a last line and closes the file, while the exception passes on. The old file must
stay. In the control the helper calls `exception()`, and so catches nothing."""

import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import asyncio, contextlib, sys
import fsspec

way, is_control = sys.argv[1], sys.argv[2] == "True"

async def second_half():
    raise RuntimeError("the second half is bad")

def describe(task):
    with contextlib.suppress(RuntimeError):
        task.exception() if is_control else task.result()

async def stop(task):
    task.cancel()
    with contextlib.suppress(RuntimeError, asyncio.CancelledError):
        task.exception() if is_control else await task

async def job():
    task, file = asyncio.create_task(second_half()), fsspec.filesystem("plait").open(f"c/{way}", "wb")
    try:
        file.write(b"[1")
        file.write(await task)
    finally:
        describe(task) if way == "result" else await stop(task)
        file.write(b"]")
        file.close()

asyncio.run(job())
"""

up(nodes=3)
for way in "result", "await":
    with at() as session:
        session.put(way, b"old")
    done = run(sys.executable, "-c", PROGRAM, way, str("control" in sys.argv))
    check("the job failed halfway (control)", "second half" in done.stderr, done.returncode)
    session = at()
    session.wait_for(session.site_token())
    check(way, session.get(way) == b"old", session.get(way))
verdict("the old file")

# also: footer; xfail
# also: sibling; xfail
# also: all-in-tasks; xfail
"""A coroutine fails halfway through a file, and its `finally` awaits the close under `shield`. The old file must stay.
With `footer` the clean-up writes too, and with `sibling` a task that still runs wrote last.
With `all-in-tasks` the opening and the write have tasks of their own too. In the control the close is awaited directly."""

import sys

from rig import at, check, run, up, verdict

up("--threads", "1")
START = """
import asyncio, sys, fsspec
fs, name = fsspec.filesystem("plait"), f"c/{sys.argv[1]}"
guard = (lambda it: it) if "control" in sys.argv else asyncio.shield
def fail():
    raise RuntimeError("the input broke")
async def close(file):
    await asyncio.to_thread(file.close)
"""
JOBS = {
    "async_generator": """
async def rows():
    file = fs.open(name, "wb")
    try:
        file.write(b"half")
        yield 1
        fail()
    finally:
        await guard(close(file))
async def main():
    async for _ in rows():
        pass
""",
    "fallback_in_an_except_block": """
async def rebuild():
    file = fs.open(name, "wb")
    try:
        file.write(b"half")
        fail()
    finally:
        await guard(close(file))
async def main():
    try:
        fs.cat("c/cached")
    except FileNotFoundError:
        await rebuild()
""",
    "last_write_on_a_thread": """
async def main():
    file = fs.open(name, "wb")
    try:
        file.write(b"ha")
        await asyncio.to_thread(file.write, b"lf")
        fail()
    finally:
        await guard(close(file))
""",
    "sibling": """
async def good(file):
    file.write(b"half")
    await asyncio.sleep(9)
async def bad():
    fail()
async def main():
    file = fs.open(name, "wb")
    try:
        await asyncio.gather(good(file), bad())
    finally:
        await guard(close(file))
""",
    "opened_on_a_thread": """
async def produce(file):
    file.write(b"half")
    fail()
async def main():
    file = await asyncio.to_thread(fs.open, name, "wb")
    try:
        await asyncio.create_task(produce(file))
    finally:
        await guard(close(file))
""",
    "all-in-tasks": """
async def main():
    file = await guard(asyncio.to_thread(fs.open, name, "wb"))
    try:
        await guard(asyncio.to_thread(file.write, b"half"))
        fail()
    finally:
        await guard(close(file))
""",
    "footer": """
async def finish(file):
    file.write(b"]")
    await close(file)
async def main():
    file = fs.open(name, "wb")
    try:
        file.write(b"[1")
        fail()
    finally:
        await guard(finish(file))
""",
}
for name in JOBS.keys() & sys.argv or JOBS.keys() - {"footer", "sibling", "all-in-tasks"}:
    with at() as session:
        session.put(name, b"the old, whole file")
    job = run(sys.executable, "-c", START + JOBS[name] + "asyncio.run(main())", name, *sys.argv[1:])
    assert job.returncode == 1 and "the input broke" in job.stderr, job.stderr
    data = at().get(name)
    check(name, data == b"the old, whole file", data)
verdict("the old file")

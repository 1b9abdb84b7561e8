# also: footer
# also: sibling
# also: all-in-tasks
"""A coroutine fails halfway through a file, and its `finally` awaits the close under `shield`. The old file must stay.
With `footer` the clean-up writes too, and with `sibling` a task that still runs wrote last.
With `all-in-tasks` the opening and the write have tasks of their own too. Those three closes look like good ones, as docs/fsspec.md
says: what was written is saved, and history has the old file. In the control the close is awaited directly."""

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
SAVED = {"footer": b"[1]", "sibling": b"half", "all-in-tasks": b"half"}
for name in JOBS.keys() & sys.argv or JOBS.keys() - SAVED.keys():
    with at() as session:
        session.put(name, b"the old, whole file")
        (first,) = session.history(name)
    job = run(sys.executable, "-c", START + JOBS[name] + "asyncio.run(main())", name, *sys.argv[1:])
    assert job.returncode == 1 and "the input broke" in job.stderr, job.stderr
    data = at().get(name)
    old = b"the old, whole file"
    check(name, data == (old if "control" in sys.argv else SAVED.get(name, old)), data)
    with at().at(first) as past:
        check(f"{name}, in history", past.get(name) == old, past.get(name))
verdict("the old file, in place or in history")

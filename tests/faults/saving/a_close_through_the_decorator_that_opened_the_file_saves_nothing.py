"""An asynchronous class has one decorator (for timing or retries) on `open`, `write` and `close`. A job
fails halfway, and closes in its `finally`. The old file must stay. So it must if a context manager that
delegates with `yield from` is closed in a `finally`. In the control neither the decorator nor the
delegation is used."""

import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import asyncio, contextlib, functools, sys
import fsspec

way, is_control = sys.argv[1], sys.argv[2] == "True"
fs = fsspec.filesystem("plait")

def timed(method):
    @functools.wraps(method)
    async def wrapper(*args):
        return await method(*args)
    return method if is_control else wrapper

class Output:
    @timed
    async def open(self, path):
        self.file = fs.open(path, "wb")

    @timed
    async def write(self, data):
        self.file.write(data)

    @timed
    async def close(self):
        self.file.close()

async def job(path):
    output = Output()
    await output.open(path)
    try:
        await output.write(b"half")
        raise RuntimeError("the second half is bad")
    finally:
        await output.close()

def opened(path):
    with fs.open(path, "w") as file:
        yield file

def delegating(path):
    yield from opened(path)

def with_a_stack(path):
    stack = contextlib.ExitStack()
    try:
        stack.enter_context(contextlib.contextmanager(opened if is_control else delegating)(path)).write("half")
        raise RuntimeError("the second half is bad")
    finally:
        stack.close()

for number in range(10):
    path = f"c/{way}/{number}"
    try:
        asyncio.run(job(path)) if way == "decorator" else with_a_stack(path)
    except RuntimeError:
        print("failed")
"""

up(nodes=3)
for way in "decorator", "yield_from":
    paths = [f"{way}/{number}" for number in range(10)]
    with at() as session:
        session.put_many(dict.fromkeys(paths, b"old"))
    done = run(sys.executable, "-c", PROGRAM, way, str("control" in sys.argv))
    check("the jobs failed halfway (control)", done.stdout.count("failed") == 10, done.stderr[-200:])
    session = at()
    session.wait_for(session.site_token())
    halves = sum(it != b"old" for it in session.get_many(paths))
    check(way, not halves, f"{halves} of 10 files were replaced by their first half")
verdict("the old files")

"""A task writes a file in a `with` block, which no exception ever enters or leaves, and then writes a
marker. Another part of the program fails meanwhile, lets the task finish, and handles its error. The file
must be saved, or the block must raise, or the process must fail. In the control the other part does not
fail."""

import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import asyncio, sys
import fsspec

way, fails = sys.argv[1], sys.argv[2] == "True"
fs = fsspec.filesystem("plait")

async def export():
    with fs.open(f"c/{way}/result", "w") as file:
        for number in range(3):
            file.write(f"{number}")
            await asyncio.sleep(0.05)
    fs.pipe(f"c/{way}/done", b"")

async def export_to_the_end():
    async def until_done(steps):
        for _ in range(steps):
            try:
                await asyncio.sleep(0.05)
            except asyncio.CancelledError:
                pass
    with fs.open(f"c/{way}/result", "w") as file:
        file.write("01")
        await until_done(3)
        file.write("2")
    fs.pipe(f"c/{way}/done", b"")

async def optional_step():
    await asyncio.sleep(0.01)
    if fails:
        raise ConnectionError("no metrics server")

async def main():
    task = asyncio.create_task(export_to_the_end())
    await optional_step()

def rows():
    with fs.open(f"c/{way}/result", "w") as file:
        for number in range(3):
            file.write(f"{number}")
            yield number
    fs.pipe(f"c/{way}/done", b"")

try:
    if way == "run_until_complete":
        loop = asyncio.new_event_loop()
        task = loop.create_task(export())
        try:
            loop.run_until_complete(optional_step())
        finally:
            loop.run_until_complete(task)
    elif way == "asyncio.run":
        asyncio.run(main())
    else:
        source = rows()
        try:
            for row in source:
                if fails:
                    raise ConnectionError("no metrics server")
        finally:
            list(source)
except ConnectionError as error:
    print("going on:", error)
"""

up(nodes=3)
for way in "run_until_complete", "asyncio.run", "generator":
    with at() as session:
        session.put(f"{way}/result", b"old")
    done = run(sys.executable, "-c", PROGRAM, way, str("control" not in sys.argv))
    result, marker = at().get_many([f"{way}/result", f"{way}/done"])
    was_told = marker is None or done.returncode != 0
    got = f"result {result}, marker {marker is not None}, exit code {done.returncode}, stderr {done.stderr!r}"
    check(way, result == b"012" or (result == b"old" and was_told), got)
verdict("the whole file, or an error")

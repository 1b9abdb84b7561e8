"""A task writes a whole file, closes it with `await asyncio.to_thread(file.close)` as the documents
advise, and writes a marker. No exception ever enters the task. The code that drives it fails meanwhile,
lets the task finish, and handles its error. The file must be saved, or the close must raise, or the
process must fail. In the control the driver does not fail."""

import sys

from rig import at, check, run, up, verdict

PROGRAM = """
import asyncio, sys
import fsspec

way, fails = sys.argv[1], sys.argv[2] == "True"
fs = fsspec.filesystem("plait")

async def export():
    path = f"c/{way}/result"
    file = await asyncio.to_thread(fs.open, path, "w") if way == "opens" else fs.open(path, "w")
    for number in range(3):
        file.write(f"{number}")
        await asyncio.sleep(0.1)
    await asyncio.to_thread(file.close) if way == "closes" else file.close()
    fs.pipe(f"c/{way}/done", b"")

async def optional_step():
    await asyncio.sleep(0.15)
    if fails:
        raise ConnectionError("no metrics server")

loop = asyncio.new_event_loop()
task = loop.create_task(export())
try:
    try:
        loop.run_until_complete(optional_step())
    finally:
        loop.run_until_complete(task)
except ConnectionError as error:
    print("going on:", error)
"""

up(nodes=3)
for way in "plain", "closes", "opens":
    with at() as session:
        session.put(f"{way}/result", b"old")
    done = run(sys.executable, "-c", PROGRAM, way, str("control" not in sys.argv))
    result, marker = at().get_many([f"{way}/result", f"{way}/done"])
    was_told = marker is None or done.returncode != 0
    got = f"result {result}, marker {marker is not None}, exit code {done.returncode}, stderr {done.stderr[-200:]!r}"
    check(way, result == b"012" or (result == b"old" and was_told), got)
verdict("the whole file, or an error")

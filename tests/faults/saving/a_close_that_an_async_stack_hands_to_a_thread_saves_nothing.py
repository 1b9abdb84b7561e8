"""`stack.push_async_callback(asyncio.to_thread, file.close)` is the `AsyncExitStack` form of `finally:
await to_thread(file.close)`. It passes `file.close` itself, as the manual advises. A write that fails
halfway must leave the old file. Control: the `finally` form."""

import asyncio
import contextlib
import sys

from rig import at, check, up, verdict

up()
session = at()
session.put("f", b"old")


async def with_stack(file):
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.to_thread, file.close)
        file.write(b"half")
        raise KeyError


async def with_finally(file):
    try:
        file.write(b"half")
        raise KeyError
    finally:
        await asyncio.to_thread(file.close)


with contextlib.suppress(KeyError):
    asyncio.run((with_finally if "control" in sys.argv else with_stack)(session.writer("f")))
check("the file", session.get("f") == b"old", session.get("f"))
verdict("the old file")

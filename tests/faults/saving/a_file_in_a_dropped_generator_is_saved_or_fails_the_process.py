"""A stage of a pipeline is a generator that writes each record to a file, in a `with` block, and passes it
on. Its consumer takes all the records, by `zip` or with a `break` at the last, and asks for no more, so
the generator is dropped at its last `yield`. On a local disk the file is whole. On Plait it must be whole
too, or the process must fail. In the control the consumer exhausts the generator."""

import sys

import fsspec
from rig import TMP, attempt, check, run, up, verdict

PLAIN = """
import sys, fsspec

def recorded(records, url):
    with fsspec.open(url, "w") as out:
        for record in records:
            print(record, file=out)
            yield record

for name, record in zip("abc", recorded([1, 2, 3], sys.argv[1]), strict="control" in sys.argv):
    pass
"""
ASYNC = """
import asyncio, sys, fsspec

async def recorded(records, url):
    with fsspec.open(url, "w") as out:
        for record in records:
            print(record, file=out)
            yield record

async def main():
    async for record in recorded([1, 2, 3], sys.argv[1]):
        if record == 3 and "control" not in sys.argv:
            break

asyncio.run(main())
"""
up()
for kind, program in ("plain", PLAIN), ("async", ASYNC):
    for name, url in ("a local disk (control)", f"file://{TMP}/{kind}"), ("Plait", f"plait://c/{kind}"):
        done = run(sys.executable, "-c", program, url, *sys.argv[1:])
        fs, path = fsspec.core.url_to_fs(url)
        left = attempt(lambda: fs.cat(path))
        got = f"exit code {done.returncode}, stderr {done.stderr[:17]!r}, and the file gives {left!r}"
        check(f"{kind}, {name}", left == b"1\n2\n3\n" or done.returncode, got)

verdict("the whole file, or a failure")

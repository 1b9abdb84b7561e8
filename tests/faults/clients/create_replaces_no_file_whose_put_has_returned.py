"""`create` "fails if the path is taken". One session's `put` returns, and only then does another session of the site call
`create`, or write in mode "x". That must fail, or leave the put's bytes. The control publishes the put first."""

import sys

import fsspec
from rig import at, attempt, check, up, verdict

up(nodes=3)
writer, creator, fs = at(), at(), fsspec.filesystem("plait")
ways = {
    "create": lambda path: creator.create(path, b"placeholder"),
    "x": lambda path: fs.pipe_file(f"c/{path}", b"placeholder", mode="create"),
}
for way, create in ways.items():
    paths = [f"{way}-{k}" for k in range(20)]
    for path in paths:
        writer.put(path, b"result")
        if "control" in sys.argv:
            writer.publish()
        attempt(lambda: create(path))
    writer.publish()
    fresh = at()
    replaced, listed = fresh.get_many(paths).count(b"placeholder"), len([*fresh.lost(), *fresh.conflicts()])
    check(
        f"files that {way} replaced",
        not replaced,
        f"{replaced} of 20, with {listed} entries in lost or conflicts",
    )

verdict("no file to be replaced")

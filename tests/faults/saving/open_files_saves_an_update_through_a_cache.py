"""What a program writes to `fsspec.open_files(..., "r+b")` through a cache is saved, or it gets an error.

The control opens the same URL with `fsspec.open`.
"""

import sys

import fsspec
from rig import attempt, check, refused, up, verdict

up()
plain = fsspec.filesystem("plait")


def update(url):
    if "control" in sys.argv:
        with fsspec.open(url, "r+b") as file:
            file.write(b"new")
    else:
        with fsspec.open_files([url], "r+b") as files:
            files[0].write(b"new")


for kind in ("simplecache", "filecache"):
    plain.pipe(f"c/{kind}", b"old header")
    outcome = attempt(lambda kind=kind: update(f"{kind}::plait://c/{kind}"))
    got = plain.cat(f"c/{kind}")
    check(kind, got == (b"old header" if refused(outcome) else b"new header"), (outcome, got))
verdict("the update at the site, or an error")

"""A file in mode "w" through `simplecache::` saves the bytes that it was given, or its `close` fails.

Meanwhile its process opens the same name: to write it too, or to create it if it is missing and else read it.
In the control, that comes first.
"""

import sys

import fsspec
from rig import attempt, check, refused, up, verdict

up()
plain = fsspec.filesystem("plait")
HALF = b"x" * 100_000


def write_too(url):
    with fsspec.open(url, "wb") as file:
        file.write(b"second")


def create_or_read(url):
    try:
        with fsspec.open(url, "xb") as file:
            file.write(b"second")
    except FileExistsError:
        with fsspec.open(url) as file:
            file.read()


def write(url, other):
    if "control" in sys.argv:
        other(url)
    with fsspec.open(url, "wb") as file:
        file.write(HALF)
        if "control" not in sys.argv:
            attempt(lambda: other(url))
        file.write(HALF)


for other in (write_too, create_or_read):
    name = f"c/{other.__name__}"
    plain.pipe(name, b"old")
    outcome = attempt(lambda name=name, other=other: write(f"simplecache::plait://{name}", other))
    got = plain.cat(name)
    is_right = got in (b"old", b"second") if refused(outcome) else got == HALF * 2
    check(other.__name__, is_right, f"{outcome!r}, {len(got)} bytes, {got.count(0)} zeros, from {got[:8]}")
verdict("the bytes of the file that was closed last")

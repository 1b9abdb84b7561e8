"""A program copies an iterator into a file in a `with` block, until `next` raises StopIteration, which it
catches outside the block. The manual says that StopIteration is no failure. The file must be saved, or the
program must be told by an error. The control catches StopIteration inside the block."""

import sys

import fsspec
from rig import attempt, check, refused, up, verdict

CONTROL = "control" in sys.argv
up()
fs = fsspec.filesystem("plait")


def copy(opened, parts):
    try:
        with opened as file:
            while True:
                try:
                    file.write(next(parts))
                except StopIteration if CONTROL else ():  # noqa: B030
                    break
    except StopIteration:
        pass


session = fs.session("c")
for name, opener, parts in [
    ("binary", lambda: fs.open("c/binary", "wb"), [b"who", b"le"]),
    ("text", lambda: fsspec.open("plait://c/text", "w"), ["who", "le"]),
    ("writer", lambda: session.writer("writer"), [b"who", b"le"]),
]:
    fs.pipe(f"c/{name}", b"old")
    outcome = attempt(lambda: copy(opener(), iter(parts)))
    check(
        name,
        refused(outcome) or fs.cat(f"c/{name}") == b"whole",
        f"{outcome!r} raised, the file is {fs.cat(f'c/{name}')}",
    )

verdict("the whole new file, or an error")

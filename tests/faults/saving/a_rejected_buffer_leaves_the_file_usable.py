"""A program gives `write` a buffer with gaps, which files reject before they take any byte. It catches the
error and writes a copy. Bad input changes nothing, so the file must be saved. The control writes only the
copy."""

import sys

import fsspec
from rig import attempt, check, up, verdict

up()
fs = fsspec.filesystem("plait")
column = memoryview(b"a-b-c-")[::2]


def save():
    with fs.open("c/f", "wb") as file:
        try:
            file.write(bytes(column) if "control" in sys.argv else column)
        except BufferError:
            file.write(bytes(column))
    return fs.cat("c/f")


check("the file", (got := attempt(save)) == b"abc", got)
verdict("the copy's bytes")

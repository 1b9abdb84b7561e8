"""pyarrow's `copy_files` within Plait is given a missing file `part[1]` beside a file `part1`, and then a target that is a directory.
Both copies must fail, as they do on a local disk. In the control the two file systems differ in their options."""

import sys

import fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem, copy_files
from rig import attempt, check, refused, up, verdict

up()
fs = fsspec.filesystem("plait", timeout=60)
other = fsspec.filesystem("plait", timeout=61) if "control" in sys.argv else fs
source, target = (PyFileSystem(FSSpecHandler(it)) for it in (fs, other))
fs.pipe({"c/in/part1": b"another file", "c/folder/kept": b""})

outcome = attempt(lambda: copy_files("c/in/part[1]", "c/out", source, target))
check("the copy of a missing file", refused(outcome), f"{outcome!r}, which left {fs.find('c/out')}")
outcome = attempt(lambda: copy_files("c/in/part1", "c/folder", source, target))
check("the copy onto a directory", refused(outcome), f"{outcome!r}, which left {fs.find('c/folder')}")
verdict("both copies to fail")

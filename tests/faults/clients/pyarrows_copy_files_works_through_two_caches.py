"""pyarrow's `copy_files` copies a file within `simplecache::filecache::plait://`. In the control there is one cache."""

import sys

import fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem, copy_files
from rig import TMP, attempt, check, refused, up, verdict

up()
fs = plain = fsspec.filesystem("plait", timeout=60)
plain.pipe("c/in", b"data")
for kind in ["filecache"] if "control" in sys.argv else ["filecache", "simplecache"]:
    fs = fsspec.filesystem(kind, fs=fs, cache_storage=str(TMP / kind))
arrow = PyFileSystem(FSSpecHandler(fs))

outcome = attempt(lambda: copy_files("c/in", "c/out", arrow, arrow))
check("the copy", not refused(outcome) and plain.cat("c/out") == b"data", repr(outcome))
verdict("a copy of the file")

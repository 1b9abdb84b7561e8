"""pyarrow's `copy_files` within a container gives what fsspec's `copy` gives: the source's mode and metadata.

The control copies with pyarrow's `copy_file`.
"""

import sys

import fsspec
import pyarrow.fs
from rig import at, check, up, verdict

up()
with at() as session:
    session.put("in/key", b"secret", mode=0o600, meta={"owner": "kim"})
    session.put("in/run", b"#!/bin/sh\n", mode=0o755)
arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fsspec.filesystem("plait")))
if "control" in sys.argv:
    for source, target in ("in/key", "one"), ("in/key", "out/key"), ("in/run", "out/run"):
        arrow.copy_file(f"c/{source}", f"c/{target}")
else:
    pyarrow.fs.copy_files("fsspec+plait://c/in/key", "fsspec+plait://c/one")
    pyarrow.fs.copy_files("c/in", "c/out", arrow, arrow)

with at() as session:
    for pair in ("in/key", "one"), ("in/key", "out/key"), ("in/run", "out/run"):
        source, copy = ((oct(it.mode), it.meta) for it in session.stat_many(pair))
        check(pair[1], copy == source, f"{copy} from {source}")
verdict("copies with their sources' modes and metadata")

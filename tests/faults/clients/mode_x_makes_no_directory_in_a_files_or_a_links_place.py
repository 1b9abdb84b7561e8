"""fsspec follows links, and "never puts a file in a directory's place or the reverse". While a file is open in mode "x", its
parent's name becomes a file, or its parent moves and leaves a link. That is published a second before the close, which must
not hide the file or the link. The control uses mode "w"."""

import sys
import time

import fsspec
from rig import at, attempt, check, up, verdict

MODE = "wb" if "control" in sys.argv else "xb"
up()
fs = fsspec.filesystem("plait")
fs.pipe("c/run/result", b"42")
files = [fs.open(name, MODE) for name in ("c/out/part", "c/run/report")]
with at() as session:
    session.create("out", b"a whole file")
    session.rename("run", "archive/run")
    session.symlink("archive/run", "run")
time.sleep(1)
closed = [attempt(file.close) for file in files]
kind, result = fs.info("c/out")["type"], attempt(lambda: fs.cat("c/run/result"))
check("out", kind == "file", f"a {kind}, and close() gave {closed[0]!r}")
check("run/result", result == b"42", f"{result!r}, and close() gave {closed[1]!r}")

verdict("the file and the link to stay in reach")

"""`latest` is a link to `runs/7/result`. fsspec's `mv` of a new file onto `latest` must replace the link, as it does within a container
(the control) and on a local disk, or be refused. The source is in another container."""

import sys

import fsspec
from rig import at, attempt, check, up, verdict

up()
with at() as s:
    s.put("runs/7/result", b"run 7")
    s.symlink("runs/7/result", "latest")
fs, source = fsspec.filesystem("plait"), "c/new" if "control" in sys.argv else "scratch/new"
fs.pipe(source, b"run 8")
outcome = attempt(lambda: fs.mv(source, "c/latest"))
content = at().get("runs/7/result")
check("runs/7/result", content == b"run 7", f"{content}, and mv gave {outcome}")

verdict("run 7")

"""A job publishes its output with `fs.mv("c/staging/", "c/final/", recursive=True)`, where `final` does not exist. fsspec's local and
memory file systems, `mv` and `plait mv` all give `final/part.csv`. In the control the names have no final slash."""

import sys

import fsspec
from rig import TMP, attempt, check, refused, up, verdict

SLASH = "" if "control" in sys.argv else "/"
up()
for name, fs, top in [
    ("a local disk (control)", fsspec.filesystem("file", auto_mkdir=True), f"{TMP}/job"),
    ("memory (control)", fsspec.filesystem("memory"), "/job"),
    ("Plait", fsspec.filesystem("plait"), "c/job"),
]:
    fs.pipe(f"{top}/staging/part.csv", b"1")
    outcome = attempt(lambda: fs.mv(f"{top}/staging{SLASH}", f"{top}/final{SLASH}", recursive=True))
    found = [path.removeprefix(f"{top}/") for path in fs.find(top)]
    check(name, found == ["staging/part.csv" if refused(outcome) else "final/part.csv"], found)

verdict("final/part.csv")

"""A program opens a directory of three files. Another mount at the site renames it, and in the second part makes a
new one under the name. The program's listing must give the three files or fail. Control: its own mount renames it."""

import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
renamer = mine if "control" in sys.argv else other
FILES = ["a", "b", "c"]

for name in ("gone", "replaced"):
    (mine / name).mkdir()
    for file in FILES:
        (mine / name / file).write_text("x")
    entries = os.scandir(mine / name)  # opendir(3)
    os.rename(renamer / name, renamer / f"{name}.old")
    if name == "replaced":
        (renamer / name).mkdir()
        (renamer / name / "new").write_text("x")
    got = attempt(lambda: sorted(entry.name for entry in entries))
    check(f"the listing of a directory that is {name}", refused(got) or got == FILES, got)
verdict("its three files, or an error")

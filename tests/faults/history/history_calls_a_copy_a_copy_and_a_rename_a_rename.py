"""`plait history` must not call a directory's copy a rename, and must call the rename of a symbolic link one.
Variant: `control` (a single file is copied, and a regular file is renamed)."""

from _past import CONTROL, lines
from rig import at, check, up, verdict

up()
with at() as s:
    s.put("inputs/a", b"1")
    s.copy("inputs/a", "backup/a") if CONTROL else s.copy("inputs", "backup")
    s.put("latest", b"1") if CONTROL else s.symlink("inputs", "latest")
    s.rename("latest", "previous")
last = {it["path"]: it["change"] for it in lines("history", "c")}
check("the copy", last["backup/a"] != "rename", last["backup/a"])
check("the rename", last["latest"] == last["previous"] == "rename", [last["latest"], last["previous"]])
verdict("each change under its own kind")

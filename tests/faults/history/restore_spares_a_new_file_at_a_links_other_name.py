"""A tree with a hard link is restored, without --overwrite. Long before the restore gets to the link's second name, a job
makes a new file there. The file must stay. Variant: `control` (the second name was a file of its own)."""

from _restoring import go_on, stop_midway
from rig import at, attempt, check, refused, verdict

s, restore = stop_midway()
made = attempt(lambda: s.create("run/z.txt", b"new result"))
s.publish()
said = go_on(restore)
got = at().get("run/z.txt")
check(
    "the new file",
    refused(made) or got == b"new result",
    f"{got}, and restore exits {restore.returncode}: {said}",
)
verdict("the new file to stay")

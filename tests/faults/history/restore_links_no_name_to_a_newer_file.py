"""A tree with a hard link is restored. Once the first name is back, and long before the restore ends, a job replaces that
name. The second name must still get its old bytes, or the restore must fail. Variant: `control` (no hard link)."""

from _restoring import go_on, stop_midway
from rig import at, attempt, check, verdict

s, restore = stop_midway()
s.put("run/a.txt", b"new result")
s.publish()
said = go_on(restore)
got = attempt(lambda: at().get("run/z.txt"))
check(
    "the second name",
    restore.returncode != 0 or got == b"old",
    f"{got}, and restore exits {restore.returncode}: {said}",
)
verdict("the bytes of that time")

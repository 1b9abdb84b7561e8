# needs root
"""One of seven machines has a disk that another program fills while jobs write through that node. They move to
the other machines and go on. The site's first mount must then start, and read, write, remove and rename files.
In the control the disk fills while nobody writes. Needs root, and strace, which shows that a write met the
full disk."""

import os
import time

from one_full_disk import up_with_a_full_disk
from rig import (
    MNT,
    attempt,
    check,
    refused,
    spawn,
    verdict,
)

up_with_a_full_disk()

process = spawn(["plait", "mount", "c", MNT])
while process.poll() is None and not os.path.ismount(MNT):
    time.sleep(0.05)
check("the mount starts", process.poll() is None, f"exit code {process.poll()}")
calls = {
    "a read": lambda: len((MNT / "f1").read_bytes()),
    "a write": lambda: (MNT / "new").write_text("x"),
    "a removal": (MNT / "f2").unlink,
    "a rename": lambda: os.rename(MNT / "f3", MNT / "moved"),
}
outcome = None
for name, call in calls.items():
    if process.poll() is not None or refused(outcome):
        break
    check(name, not refused(outcome := attempt(call)), repr(outcome))

verdict("mounts to work while one machine of seven is full")

"""One mount makes a FIFO and a symbolic link, and gives each a second name with `link`. Another mount sets the mtime through the
first name. The second must show it, unless the link or the change was refused. Control: a regular file."""

import os
from pathlib import Path

from _mounts import CONTROL, site_with_mounts
from rig import attempt, check, verdict

one, two = site_with_mounts()
KINDS = (
    {"file": Path.touch}
    if CONTROL
    else {"fifo": os.mkfifo, "symlink": lambda path: os.symlink("target", path)}
)
for kind, make in KINDS.items():
    a, b = f"{kind}.a", f"{kind}.b"
    make(one / a)
    outcomes = [
        attempt(lambda: os.link(one / a, one / b, follow_symlinks=False)),
        attempt(lambda: os.utime(two / a, (1000, 1000), follow_symlinks=False)),
    ]
    got = attempt(lambda: [(it.st_mtime, it.st_nlink) for it in (os.lstat(two / a), os.lstat(two / b))])
    check(kind, any(outcomes) or got[1][0] == 1000, f"mtime and link count {got}")
verdict("the new time under both names, or a refusal")

# also: symlink
# also: over-link
# also: truncate
"""Once a mount's `mkdir` has returned, fsspec's mode "a" and a session's `symlink` and `truncate` do not replace that directory.

With `over-link`, the mount makes a symbolic link to a directory. The control waits for the publication first.
"""

import os
import sys

import fsspec
from rig import attempt, check, mount, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")
fs.pipe("c/data/file", b"")
session, kind = fs.session("c"), "symlink" if "over-link" in sys.argv else "directory"


def write(name):
    if "symlink" in sys.argv:
        return session.symlink("data/file", name)
    if "truncate" in sys.argv:
        return session.truncate(name, 0)
    with fs.open(f"c/{name}", "ab") as file:
        file.write(b"line\n")


for number in range(40):
    name = f"out{number}"
    os.symlink("data", place / name) if "over-link" in sys.argv else os.mkdir(place / name)
    if "control" in sys.argv:
        session.wait_for(session.token())
    outcome = attempt(lambda: write(name))
    session.wait_for(session.token())
    if (found := session.stat(name).kind) != kind:
        break
check("the name's kind", found == kind, f"{found} after {outcome!r} in round {number}")
verdict(f"a {kind}")

# also: writer
# also: below
# also: set_attrs
# also: below delete
"""Once a mount's `unlink` of a symbolic link has returned, a write to that name spares the file that the link led to.

The write is fsspec's `pipe`, a session's `writer` or `set_attrs`, or a `pipe` or `delete` below a link to a directory.
The control waits for the removal's publication first.
"""

import os
import sys

import fsspec
from rig import attempt, check, mount, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")
session = fs.session("c")


def write(link):
    if "writer" in sys.argv:
        with session.writer(link) as file:
            file.write(b"new")
    elif "set_attrs" in sys.argv:
        session.set_attrs(link, mode=0o600)
    elif "delete" in sys.argv:
        session.delete(f"{link}/result")
    else:
        fs.pipe(f"c/{link}/result" if "below" in sys.argv else f"c/{link}", b"new")


def state(path):
    session.wait_for(session.token())
    return session.exists(path) and (session.get(path), oct(session.stat(path).mode))


for number in range(40):
    fs.pipe(f"c/run{number}/result", b"old")
    session.symlink(
        f"run{number}" if "below" in sys.argv else f"run{number}/result", link := f"latest{number}"
    )
    os.getxattr(place, f"user.plait.after.{session.token()}")
    before = state(f"run{number}/result")
    os.unlink(place / link)
    if "control" in sys.argv:
        session.wait_for(session.token())
    attempt(lambda: write(link))
    if (after := state(f"run{number}/result")) != before:
        break
check("the link's former target", after == before, f"{after} in round {number}")
verdict(f"it to stay {before}")

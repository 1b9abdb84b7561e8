"""Once a mount has made a file, fsspec's `mv` finds it."""

import fsspec
from rig import attempt, check, mount, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")
fs.pipe("c/first", b"")
for number in range(40):
    (place / f"new{number}").write_bytes(b"result")
    if outcome := attempt(lambda: fs.mv(f"c/new{number}", f"c/done{number}")):
        break
check("the move", outcome is None, f"{outcome!r} in round {number}")
verdict("the source to be found")

"""S3 lets the objects `a` and `a/b` both exist. A move of `a` to another container must not destroy the first.

It tries fsspec's `mv`, and the `cp -r` and `rm -r` that `plait mv` advises. The control moves the directory above.
"""

import sys

import fsspec
from rig import at, attempt, check, sh, up, verdict

control = "control" in sys.argv
up()
moves = {
    "fsspec": lambda path: attempt(lambda: fsspec.filesystem("plait").mv(f"c/{path}", f"d/{path}")),
    "commands": lambda path: (
        sh(f"plait cp -r plait://c/{path} plait://d/{path} && plait rm -r c/{path}").returncode
    ),
}
for name, move in moves.items():
    with at() as s:
        s.put_many({f"{name}/calls": b"the summary", f"{name}/calls/part-0": b"a part"})
    outcome = move(name if control else f"{name}/calls")
    found = [at(container=container).get_many([f"{name}/calls"])[0] for container in "cd"]
    check(name, b"the summary" in found, f"the move gave {outcome!r}, and the two containers have {found}")
verdict("the file in one of the containers")

"""A transaction saves all its files or none, also if two of them have one path.

The control makes both changes through one open file.
"""

import sys

import fsspec
from rig import attempt, check, refused, up, verdict

up()
fs = fsspec.filesystem("plait")


def commit(top, first_mode):
    with fs.transaction:
        fs.pipe(f"{top}/before", b"new")
        with fs.open(f"{top}/table", first_mode) as file:
            file.write(b"1100")
            if "control" in sys.argv:
                file.seek(2)
                file.write(b"22")
        if "control" not in sys.argv:
            with fs.open(f"{top}/table", "r+b") as file:
                file.seek(2)
                file.write(b"22")
        fs.pipe(f"{top}/after", b"new")


OLD, NEW = [b"old", b"0000", b"old"], [b"new", b"1122", b"new"]
for top, mode in (("c/written", "wb"), ("c/updated", "r+b")):
    names = [f"{top}/{name}" for name in ("before", "table", "after")]
    fs.pipe(dict(zip(names, OLD, strict=True)))
    outcome = attempt(lambda top=top, mode=mode: commit(top, mode))
    got = [fs.cat(name) for name in names]
    check(f"{mode} and then r+b", got == (OLD if refused(outcome) else NEW), (outcome, got))
verdict("all of the transaction's files, or none")

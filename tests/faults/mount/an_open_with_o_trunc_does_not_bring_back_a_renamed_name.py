"""One mount opens `d/a` with O_WRONLY | O_TRUNC, and no O_CREAT. It writes and closes. Meanwhile another mount of the site renames
the file, renames its directory, or removes it. If all calls succeed, `d/a` must be gone, and a new name must have the new bytes.
Control: the calls come one after another."""

import os

from _mounts import CONTROL, race, read, rounds, site_with_mounts
from rig import check, refused, verdict

one, two = site_with_mounts()
KINDS = {
    "rename": (lambda top: os.rename(top / "d/a", top / "d/b"), "d/b", 0.004),
    "rename-of-directory": (lambda top: os.rename(top / "d", top / "e"), "e/a", 0.03),
    "unlink": (lambda top: os.unlink(top / "d/a"), None, 0.005),
}


def rewrite(path):
    file = os.open(path, os.O_WRONLY | os.O_TRUNC)
    try:
        os.write(file, b"new")
    finally:
        os.close(file)


for kind, (change, target, spread) in KINDS.items():
    wrong, done = [], 0
    for k in rounds(3 if CONTROL else 30, lambda: len(wrong) >= 3):
        here, there = one / f"{kind}-{k}", two / f"{kind}-{k}"
        (here / "d").mkdir(parents=True)
        (here / "d/a").write_bytes(b"old bytes")
        os.stat(there / "d/a")
        if race(lambda: rewrite(here / "d/a"), lambda: change(there), spread=spread) == [None, None]:
            done += 1
            old, new = read(there / "d/a"), target and read(there / target)
            wrong += [(old, new)] * (not refused(old) or new not in (None, b"new"))
    check(
        kind, not wrong, f"the old name came back in {len(wrong)} of {done}; it and the new have {wrong[:1]}"
    )
verdict("no file at the old name")

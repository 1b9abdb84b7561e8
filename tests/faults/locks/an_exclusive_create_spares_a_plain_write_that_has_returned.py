"""A session's plain put returns, and a mount at that site then makes the same name in a way that must replace nothing.
No fault. With `control`, the put is published first."""

import os
import sys

from rig import at, attempt, check, mount, no_replace, refused, up, verdict

ROUNDS = 60
CREATORS = {
    "O_EXCL": lambda _, path: path.touch(exist_ok=False),
    "mkdir": lambda _, path: path.mkdir(),
    "symlink": os.symlink,
    "link": os.link,
    "RENAME_NOREPLACE": no_replace,
}

up(nodes=3)
session = at()
session.mkdir("d")
session.publish()
top = mount("c") / "d"
for kind, create in CREATORS.items():
    made = 0
    for number in range(ROUNDS):
        name = f"{kind}{number}"
        (spare := top / f"{name}.spare").write_bytes(b"default")
        session.put(f"d/{name}", b"result")
        if "control" in sys.argv:
            session.publish()
        made += not refused(attempt(lambda: create(spare, top / name)))
    check(f"taken names that {kind} made", not made, f"{made} of {ROUNDS}")
    kept = sum(attempt(lambda: session.get(f"d/{kind}{number}")) == b"result" for number in range(ROUNDS))
    check(f"results that {kind} left", kept == ROUNDS, f"{kept} of {ROUNDS}")
verdict("an exclusive creation to count every write that had returned")

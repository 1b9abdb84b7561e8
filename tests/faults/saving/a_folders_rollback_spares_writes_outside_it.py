"""One thread has a transaction on a `DirFileSystem`, and rolls it back. Meanwhile another saves files elsewhere, by a URL and
through a second `DirFileSystem`. Those that returned must be at the site. In the control they come before the transaction."""

import contextlib
import sys

import fsspec
from fsspec.implementations.dirfs import DirFileSystem
from rig import at, attempt, check, refused, threads, up, verdict

up()
results, logs = (DirFileSystem(f"c/{name}", fsspec.filesystem("plait")) for name in ("results", "logs"))
outcomes = {}


def checkpoint():
    with fsspec.open("plait://c/checkpoint", "wb") as file:
        file.write(b"saved")


def save(_):
    outcomes["checkpoint"] = attempt(checkpoint)
    outcomes["logs/line"] = attempt(lambda: logs.pipe("line", b"saved"))


results.pipe("first", b"")
if "control" in sys.argv:
    threads(save, 1)
with contextlib.suppress(KeyError), results.transaction:
    if "control" not in sys.argv:
        threads(save, 1)
    raise KeyError
for path, outcome in outcomes.items():
    stored = attempt(lambda: at().get(path))
    check(path, refused(outcome) or stored == b"saved", f"{outcome!r}, and then {stored!r}")
verdict("each file that was saved outside the transaction")

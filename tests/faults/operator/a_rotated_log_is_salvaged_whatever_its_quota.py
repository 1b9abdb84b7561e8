"""Arden flushes a log, appends more than fits at Brisk, rotates it, and is lost. The container has as many files as its quota allows.
Once the loss is declared, the flushed part of the log must be in some file or snapshot at Brisk.
So it must after a second run of the command, if the first has left no such file. With `control`, there is no quota."""

import sys

from _rotated_log import judge, look, lose_arden, rotate
from rig import CLUSTER, at, check, run, verdict

rotate()
if "control" not in sys.argv:
    run("plait", "admin", "quota", CLUSTER, "c", "--files", "2", check=True)
lane = lose_arden()
found = judge()

with at("brisk") as session:
    for path in (it for it in found if ".salvaged-" in it and not it.startswith("@")):
        session.delete(path)
again = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
found = look()
check(
    "a second run",
    again.returncode == 0 and "the flushed part" in found.values(),
    f"{found}; {again.stderr}",
)
verdict("the flushed part of the log in some file or snapshot")

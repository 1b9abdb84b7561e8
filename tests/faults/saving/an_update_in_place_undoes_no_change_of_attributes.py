"""While a file is open in mode "r+", another session sets a metadata key and makes it executable. The close must fail,
or keep both. With `control` they are set before the opening."""

import sys

import fsspec
from rig import at, attempt, check, up, verdict

up()
session = at()
session.put("f", b"hello")
session.publish()


def change():
    session.set_attrs("f", {"checked": "yes"}, mode=0o755)
    session.publish()


if "control" in sys.argv:
    change()
file = fsspec.filesystem("plait").open("c/f", "r+b")
file.write(b"J")
if "control" not in sys.argv:
    change()
outcome, stat = attempt(file.close), at().stat("f")
check(
    "the attributes",
    (stat.meta, stat.mode) == ({"checked": "yes"}, 0o755),
    f"{stat.meta} {stat.mode:o}, close gave {outcome!r}",
)
verdict("attributes that last")

"""`fsspec.generic.rsync(delete_missing=True)` brings a work directory up to date. That has a link to shared reference
data, which the source lacks. The link may go, but not the data behind it. Control: no link."""

import sys

import fsspec
from fsspec.generic import rsync
from rig import at, attempt, check, mount, sh, up, verdict

up(nodes=3)
top = mount("c")
sh(
    "mkdir ref src work && echo genome > ref/hg38.fa && echo a > src/a && echo old > work/old",
    cwd=top,
    check=True,
)
if "control" not in sys.argv:
    (top / "work/ref").symlink_to("../ref")
fsspec.filesystem("plait").exists("c/work/old")
sh("plait token c", check=True)
outcome = attempt(lambda: rsync("plait://c/src", "plait://c/work", delete_missing=True))
got = attempt(lambda: at().get("ref/hg38.fa"))
check(
    "the reference data",
    got == b"genome\n",
    f"{got!r}; rsync gave {outcome!r}; left: {[it.path for it in at().list('', True)]}",
)
verdict("files outside the destination to stay")

"""A user who may only read calls fsspec's `makedirs` with `exist_ok` on a directory that exists through its file. As on a
local disk, that must succeed. In the control `mkdir` has made the directory."""

import sys

import fsspec
from rig import CLUSTER, TMP, at, attempt, check, refused, run, up, verdict

up()
with at() as owner:
    if "control" in sys.argv:
        owner.mkdir("d")
    owner.put("d/f", b"x")
    owner.publish()
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", "--output", TMP / "kim.toml", check=True)
fs = fsspec.filesystem("plait", config=str(TMP / "kim.toml"))
outcome = attempt(lambda: fs.makedirs("c/d", exist_ok=True))
check("makedirs", not refused(outcome), repr(outcome))
verdict("makedirs to accept a directory that exists")

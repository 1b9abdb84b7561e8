"""`latest` is a link to `runs/7`. `plait cp -r --delete runs/7/out latest` must be refused, as it is when DST is spelled
`runs/7` (the control), or at least leave its source."""

import sys

from rig import at, check, run, up, verdict

up()
with at() as s:
    s.put_many({"runs/7/out/calls": b"calls", "runs/7/raw/reads": b"reads"})
    s.symlink("runs/7", "latest")
target = "runs/7" if "control" in sys.argv else "latest"
done = run("plait", "cp", "-r", "--delete", "plait://c/runs/7/out", f"plait://c/{target}")
with at() as s:
    left = [it.path for it in s.list("runs", recursive=True)]
check("the source", "runs/7/out/calls" in left, f"exit {done.returncode}, left {left}")

verdict("a refusal, or a source that is still there")

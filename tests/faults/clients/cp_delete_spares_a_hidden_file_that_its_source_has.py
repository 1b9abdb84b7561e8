"""S3 lets the objects `a` and `a/b` both exist. The manual's rollback to a snapshot must not delete the first.

Nothing has changed since the snapshot. The control copies without `--delete`.
"""

import sys

from rig import at, check, run, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.put_many({"run/calls": b"the summary", "run/calls/part-0": b"a part"})
    s.create_snapshot("before")
got = run("plait", "cp", "-r", *([] if control else ["--delete"]), "plait://c@before/run", "plait://c/run")
found = at().get_many(["run/calls"])[0]
check("run/calls", found == b"the summary", f"{found} after exit {got.returncode}: {got.stderr}")
verdict("the file to stay")

"""`plait cp -r --delete` must not destroy a directory to put a link in its place that led to it.

In the control the link leads to the directory's file, and the copy then keeps that.
"""

import sys

from rig import at, attempt, check, run, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.put_many({"release/reads/a.bam": b"reads", "staged/calls.vcf": b"calls"})
    if control:
        s.symlink("../../release/reads/a.bam", "staged/reads/a.bam")
    else:
        s.symlink("../release/reads", "staged/reads")
    assert s.get("staged/reads/a.bam") == b"reads"
got = run("plait", "cp", "-r", "--delete", "plait://c/staged", "plait://c/release")
found = attempt(lambda: at().get("staged/reads/a.bam"))
check("the source's reads/a.bam", found == b"reads", f"{found!r} after exit {got.returncode}")
verdict("the file to stay")

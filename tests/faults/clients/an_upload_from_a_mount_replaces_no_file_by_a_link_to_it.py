"""`plait cp -r` of a mount's directory must not replace a file by a link that leads to it.

A task's directory has links to its inputs, and is copied back to where those lie. The control uses cp(1).
"""

import sys

from rig import MNT, at, attempt, check, mount, run, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.put_many({"data/absolute.bam": b"reads", "data/relative.bam": b"reads", "work/task/out.vcf": b"calls"})
task = mount("c") / "work/task"
(task / "absolute.bam").symlink_to(MNT / "data/absolute.bam")
(task / "relative.bam").symlink_to("../../data/relative.bam")
got = (
    run("cp", "-a", f"{task}/.", MNT / "data")
    if control
    else run("plait", "cp", "-r", task, "plait://c/data")
)
for name in "data/absolute.bam", "data/relative.bam":
    found = attempt(lambda: at().get(name))
    check(name, found == b"reads", f"{found!r} after exit {got.returncode}")
verdict("both inputs to stay")

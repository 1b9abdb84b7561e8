# also: deeper
"""`stage/reads.bam` is a link to `../latest/reads.bam`, and `latest` is a link to `run7`. The user merges `stage` into `run7` with
`plait cp -r`. `cp -a` refuses that name as "the same file", and so does Plait if the link says `../run7/reads.bam`, which is
the control. The command may succeed or fail, but the file's bytes must still be there."""

import sys

from rig import at, attempt, check, run, up, verdict

up()
s = at()
s.put("run7/reads.bam", b"reads")
s.symlink("run7", "latest")
s.symlink(f"../{'run7' if 'control' in sys.argv else 'latest'}/reads.bam", "stage/reads.bam")
if "deeper" in sys.argv:
    # From its new place this one leads nowhere.
    s.symlink("../../run7/reads.bam", "jobs/stage/reads.bam")
s.put("stage/result", b"42")
s.publish()
check("the link (control)", s.get("stage/reads.bam") == b"reads", "leads to the file")
source = "jobs/stage" if "deeper" in sys.argv else "stage"
code = run("plait", "cp", "-r", f"plait://c/{source}", "plait://c/run7").returncode
left = attempt(lambda: at().get("run7/reads.bam"))
check("the file", left == b"reads", f"exit code {code}, and it gives {left!r}")

verdict("the file's bytes")

"""`latest.bam` is a link to `run7/reads.bam`. A program fetches it with `Session.download`, over last
week's local copy, and keeps it with `Session.copy`. The manual says that these calls follow links, and
`get`, `upload`, fsspec and `plait cp` do. Each must give the bytes, or fail and change nothing. In the
control the file is named itself."""

import sys

from rig import TMP, at, attempt, check, refused, up, verdict

NAME = "run7/reads.bam" if "control" in sys.argv else "latest.bam"
up()
s = at()
s.put("run7/reads.bam", b"new")
s.symlink("run7/reads.bam", "latest.bam")
s.put("keep/reads.bam", b"old")
(TMP / "reads.bam").write_bytes(b"old")
for name, call, read in [
    ("download", lambda: s.download(NAME, TMP / "reads.bam"), (TMP / "reads.bam").read_bytes),
    ("copy", lambda: s.copy(NAME, "keep/reads.bam"), lambda: s.get("keep/reads.bam")),
]:
    outcome, left = attempt(call), attempt(read)
    check(
        name,
        left == (b"old" if refused(outcome) else b"new"),
        f"it gave {outcome!r}, and the target gives {left!r}",
    )

verdict("the file's bytes")

"""Python stores three files in a directory, one of them under a name of 2,000 bytes, which the manual allows.
A job archives the directory in a mount with `tar`. The archive must have three files, or something must fail.
Control: the name has 1,000 bytes."""

import sys
import tarfile

from rig import TMP, at, attempt, check, refused, run, up, verdict

up()
with at() as session:
    name = "k" * (1000 if "control" in sys.argv else 2000)
    stored = attempt(lambda: session.put_many({"d/a": b"1", f"d/{name}": b"2", "d/z": b"3"}))
if refused(stored):
    check("the long name", True, f"refused: {stored!r:.80}")
else:
    (work := TMP / "work").mkdir()
    job = run("plait", "run", "c", work, "--", "tar", "-C", work, "-cf", TMP / "d.tar", "d")
    count = None if job.returncode else sum(member.isfile() for member in tarfile.open(TMP / "d.tar"))
    check(
        "the archive",
        count in (None, 3),
        f"{count} of 3 files, exit code {job.returncode}, messages {job.stderr[:200]!r}",
    )
verdict("all three files, or a failure")

"""fsspec's `copy` and `get` of a tree leave out no file in silence.

The tree has both `a` and `a/b`, as S3 and plain writes can leave it. In the control the file is `a.txt`.
"""

import sys

import fsspec
from rig import TMP, at, attempt, check, refused, up, verdict

up()
with at() as session:
    session.put("run/a.txt" if "control" in sys.argv else "run/a", b"summary")
    session.put("run/a/b", b"part")
fs = fsspec.filesystem("plait")


def stored(container):
    with at(container=container) as session:
        return sorted(session.get(it.path) for it in session.list("copy", recursive=True) if not it.is_dir)


for container in ("c", "archive"):
    outcome = attempt(lambda to=container: fs.copy("c/run", f"{to}/copy", recursive=True))
    got = outcome if refused(outcome) else stored(container)
    check(f"a copy to {container}", refused(got) or got == [b"part", b"summary"], got)
outcome = attempt(lambda: fs.get("c/run", f"{TMP}/copy", recursive=True))
got = sorted(it.read_bytes() for it in (TMP / "copy").rglob("*") if it.is_file())
check("a download", refused(outcome) or got == [b"part", b"summary"], (outcome, got))
verdict("both files, or an error")

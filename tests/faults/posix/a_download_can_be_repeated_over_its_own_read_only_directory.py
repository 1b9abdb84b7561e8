"""A tree has a directory of mode 555, as archived results do. A user without root's rights downloads it,
and then again: first with nothing changed, then with a changed and a new file. In the control the mode is
755."""

import os
import sys

from rig import TMP, at, check, run, up, verdict

up(nodes=3)
as_user = ["setpriv", "--bounding-set", "-dac_override,-fowner,-dac_read_search"] if os.geteuid() == 0 else []
source = TMP / "source"
(source / "done").mkdir(parents=True)
(source / "done/calls").write_text("old")
os.setxattr(source / "done", "user.stage", b"align")
(source / "done").chmod(0o755 if "control" in sys.argv else 0o555)
with at() as session:
    session.upload(source, "run")


def download(name, wanted):
    done = run(*as_user, "plait", "cp", "-r", "plait://c/run", TMP / "copy")
    got = {path.name: path.read_text() for path in (TMP / "copy/done").iterdir()}
    check(
        name, done.returncode == 0 and got == wanted, f"{got}, exit code {done.returncode} {done.stderr[:90]}"
    )


download("the first download (control)", {"calls": "old"})
download("the same again", {"calls": "old"})
with at() as session:
    session.put_many({"run/done/calls": b"new", "run/done/more": b"new"})
download("after a change", {"calls": "new", "more": "new"})
with at() as session:
    session.put("run/done/calls", b"newest")
done = run(*as_user, "plait", "cp", "-r", "plait://c/run/done", TMP / "copy/done")
got = (TMP / "copy/done/calls").read_text(), (TMP / "copy/done").stat().st_mode
check("that directory alone", got == ("newest", (source / "done").stat().st_mode), f"{got} {done.stderr}")
for top in source, TMP / "copy":
    (top / "done").chmod(0o755)
verdict("that a download can be repeated")

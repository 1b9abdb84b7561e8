"""A user without root's rights downloads a tree with a directory of mode 555. A file in it is then deleted
from the container, and another changes. `cp -r --delete` must bring the copy up to date. In the control
the mode is 755."""

import os
import sys

from rig import TMP, at, check, run, up, verdict

up(nodes=3)
as_user = ["setpriv", "--bounding-set", "-dac_override,-fowner,-dac_read_search"] if os.geteuid() == 0 else []
source = TMP / "source"
(source / "done").mkdir(parents=True)
for name in "calls", "scratch":
    (source / "done" / name).write_text("old")
(source / "done").chmod(0o755 if "control" in sys.argv else 0o555)
with at() as session:
    session.upload(source, "run")
run(*as_user, "plait", "cp", "-r", "plait://c/run", TMP / "copy", check=True)
with at() as session:
    session.delete("run/done/scratch")
    session.put("run/done/calls", b"new")
done = run(*as_user, "plait", "cp", "-r", "--delete", "plait://c/run", TMP / "copy")
got = {path.name: path.read_text() for path in (TMP / "copy/done").iterdir()}
check("the second download", not done.returncode and got == {"calls": "new"}, f"{got} {done.stderr}")
mode = (TMP / "copy/done").stat().st_mode
check("its mode", mode == (source / "done").stat().st_mode, oct(mode))
with at() as session:
    session.delete("run/done/calls")
    session.delete("run/done")
done = run(*as_user, "plait", "cp", "-r", "--delete", "plait://c/run", TMP / "copy")
check("without the directory", not done.returncode and not os.listdir(TMP / "copy"), done.stderr)
for folder in source / "done", *(TMP / "copy").iterdir():
    folder.chmod(0o755)
verdict("that a download can be repeated")

"""`cp -r --delete` replaces all files of implicit directories with a tree that a group may write to. The
directories must get the modes that they get without `--delete`: their source's. In the control each has a
file that stays."""

import sys

from rig import TMP, at, check, run, up, verdict

up(nodes=3)
source = TMP / "source"
(source / "sub").mkdir(parents=True)
(source / "sub/new").write_text("new")
(source / "sub").chmod(0o2775)
source.chmod(0o770)
with at() as session:
    session.put("to/sub/old", b"old")
    if "control" in sys.argv:
        session.put("to/sub/new", b"old")
run("plait", "cp", "-r", "--delete", source, "plait://c/to", check=True)
modes = [oct(at().stat(path).mode) for path in ("to", "to/sub")]
check("the directories' modes", modes == ["0o770", "0o2775"], modes)
verdict("the source's modes, 0o770 and 0o2775")

"""A user runs the same download twice. The first time, a writer of the container has made the source a link
to a place on the user's machine; the second time it is a file, or a directory. The user never made a link.
Nothing outside the target may be changed or deleted; either download may be refused. With `control` the
source is no link the first time."""

import sys

from rig import TMP, at, attempt, check, run, up, verdict

up()
home, work = TMP / "home", TMP / "work"
(home / "thesis").mkdir(parents=True), work.mkdir()
(home / ".profile").write_text("mine")
(home / "thesis/chapter1").write_text("mine")


def download_both():
    with at() as s:
        attempt(lambda: s.download("report.txt", work / "report.txt"))
    run("plait", "cp", "-r", "--delete", "plait://c/results", work / "results")


with at() as s:
    if "control" in sys.argv:
        s.put_many({"report.txt": b"old", "results/old": b"old"})
    else:
        s.symlink(str(home / ".profile"), "report.txt")
        s.symlink(str(home / "thesis"), "results")
download_both()
with at() as s:
    s.delete_many(["results", "results/old"])
    s.put_many({"report.txt": b"theirs", "results/new": b"theirs"})
download_both()

profile, thesis = (home / ".profile").read_text(), sorted(it.name for it in (home / "thesis").iterdir())
check("a file outside the target of download()", profile == "mine", f"holds {profile!r}")
check("a folder outside the target of cp -r --delete", thesis == ["chapter1"], f"holds {thesis}")
verdict("nothing outside the targets is touched")

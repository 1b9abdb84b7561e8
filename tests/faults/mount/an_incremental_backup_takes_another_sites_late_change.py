"""In a partition Brisk rewrites a file, makes one, and writes into one under Arden's later write. Arden makes a full backup with
GNU tar. After the heal, its incremental backup must have what it now shows, in the same mount, in a new one, and after a restart
of its nodes. It must not have the file that did not change."""

import os
import time

from rig import TMP, A, check, dev, mount, run, up, verdict
from triggers import until

up(sites="arden,brisk")
arden, brisk = mount("c"), mount("c", TMP / "brisk", "brisk")
WANTED = {"result": "final result", "new": "new", "table": "BA", "same": "same"}


def catch_up(top, other):
    os.getxattr(top, "user.plait.after." + os.getxattr(other, "user.plait.token").decode())


def write_at(top, offset, data):
    with open(top / "run/table", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def await_ctimes(top):
    """Another site's change may be dated a little ahead."""
    until(lambda: all(it.stat().st_ctime < time.time() - 0.1 for it in (top / "run").iterdir()), 30)


def check_backup(name, top):
    (TMP / f"{name}.state").write_bytes((TMP / "state").read_bytes())
    (restored := TMP / name).mkdir()
    tar = "tar", "--no-check-device", "-C"
    made = run(*tar, top, "-g", TMP / f"{name}.state", "-cvf", TMP / "1.tar", "run")
    assert made.returncode == 0, made.stderr
    for level in 0, 1:
        run(*tar, restored, "-g", "/dev/null", "-xf", TMP / f"{level}.tar", check=True)
    files = {it.name: it.read_text() for it in (restored / "run").iterdir()}
    check(f"the files from {name}", files == WANTED, files)
    check(f"the size of the backup from {name}", "run/same" not in made.stdout, made.stdout)


(brisk / "run").mkdir()
for name, text in {"result": "draft", "table": "..", "same": "same"}.items():
    (brisk / "run" / name).write_text(text)
catch_up(arden, brisk)
dev("partition", "brisk")
(brisk / "run/result").write_text("final result")
(brisk / "run/new").write_text("new")
write_at(brisk, 0, b"B")
write_at(arden, 1, b"A")
await_ctimes(arden)
run("tar", "-C", arden, "-g", TMP / "state", "-cf", TMP / "0.tar", "run", check=True)
dev("heal")
catch_up(arden, brisk)
check_backup("the mount", arden)
check_backup("a new mount", mount("c", TMP / "second"))
for node in A[:2]:
    dev("stop", node)
    dev("start", node)
check_backup("a restarted site", mount("c", TMP / "third"))
verdict("each change, and nothing else")

"""One mount has used a directory. Another mount at the site removes it, and for some names puts a file or a
symbolic link there. Three seconds later the first mount writes, removes, links, renames or reads the link.
Each call must act on what is there now, and not answer as if the directory still existed. Control: the first
mount has never used the directory."""

import os
import sys
import threading
import time

from rig import TMP, attempt, check, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(other / "target").write_text("old")
file = lambda path: path.write_text("file")
cases = {
    "`echo > NAME` where nothing is": (lambda path: None, lambda path: path.write_text("x")),
    "`echo >> NAME` on a closed file": (file, lambda path: open(path, "a").close()),
    "unlink of a closed file": (file, os.unlink),
    "link of a closed file": (file, lambda path: os.link(path, f"{path}.link")),
    "rename of a closed file over another": (file, lambda path: os.rename(path, mine / "target")),
    "readlink of a symbolic link": (lambda path: path.symlink_to("target"), os.readlink),
}
for k, (make, _) in enumerate(cases.values()):
    (other / f"{k}").mkdir()
    if not CONTROL:
        os.listdir(mine / f"{k}")
    (other / f"{k}").rmdir()
    make(other / f"{k}")
time.sleep(3)
shown = set(os.listdir(mine))
check("the first mount lists the new state (control)", shown == {"target", *"12345"}, sorted(shown))
for k, (name, (_, use)) in enumerate(cases.items()):
    outcome = attempt(lambda: use(mine / f"{k}"))
    check(name, not refused(outcome), outcome if refused(outcome) else "works")
verdict("all calls to work")

# also: by-mount
"""A mount publishes `work` as `result` with a hard link. Another mount at the site then replaces `result`
with a new file, by a rename, and removes a second link. Python appends to a third. Three seconds later the first
mount writes `echo ... > work`. That must not touch the new `result`, which is another file, nor bring the
removed name back. The third stays a name of `work`, so it is rewritten too. With `by-mount` the
other mount appends. Control: the names are copies."""

import os
import shutil
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, mount, refused, sh, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL, BY_MOUNT = "control" in sys.argv, "by-mount" in sys.argv

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(mine / "work").write_text("draft\n")
for name in ("result", "removed", "appended"):
    if CONTROL or refused(attempt(lambda: os.link(mine / "work", mine / name))):
        shutil.copy(mine / "work", mine / name)
sh("echo final > new && sync new && mv new result && rm removed", cwd=other, check=True)
if BY_MOUNT:
    sh("echo more >> appended", cwd=other, check=True)
else:
    with at() as session:
        session.append("appended", b"more\n")
time.sleep(3)
sh("echo scratch > work", cwd=mine)
time.sleep(1)
with at() as session:
    check("the file that replaced the link", session.get("result") == b"final\n", session.get("result"))
    check("the removed name exists", not session.exists("removed"), session.exists("removed"))
    check(
        "the link that another writer changed",
        session.get("appended") == (b"scratch\n" if not CONTROL else b"draft\nmore\n"),
        session.get("appended"),
    )
verdict("the other mount's changes to stay")

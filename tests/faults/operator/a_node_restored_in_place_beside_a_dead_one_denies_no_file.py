"""Two nodes of three publish a file while the third is down. One of the two dies, and the other is restored from a backup in place, by
`rsync -a --delete`. It and the third must not say that the file does not exist. With `control`, the data directory is deleted before the
same `rsync`."""

import shutil
import time

from rig import CLUSTER, at, attempt, check, dev, kill, plait, run, start, up, verdict
from triggers import CONTROL, at_node, pause


def settle():
    run("plait", "health", "--strict", "--wait", "90", check=True)


up("--threads", "1", nodes=3)
with at(timeout=90) as session:
    session.put("old", b"x")
settle()
# A new cluster's policy changes in its first seconds, and that renews a mark.
time.sleep(5)
data, backup = CLUSTER / "arden-0/data", CLUSTER / "arden-0/backup"
dev("stop", "arden-0")
run("rsync", "-a", f"{data}/", f"{backup}/", check=True)
start("arden-0")
settle()
pause("arden-2")
with at_node("arden-0", timeout=90) as session:
    session.put("f", b"published")
kill("arden-0", "arden-1", "arden-2")
if CONTROL:
    shutil.rmtree(data)
run("rsync", "-a", "--delete", f"{backup}/", f"{data}/", check=True)
start("arden-0", "arden-2")
got = attempt(lambda: at(timeout=12).get("f"))
check(
    "the file beside the dead node", got == b"published" or isinstance(got, plait.UnavailableError), repr(got)
)
start("arden-1")
settle()
got = attempt(lambda: at(timeout=90).get("f"))
check("the file once that node is back", got == b"published", repr(got))
verdict("the file, or an error that says that the site waits")

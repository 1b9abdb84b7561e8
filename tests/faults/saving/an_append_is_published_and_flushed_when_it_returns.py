"""With fsspec, each write is published before it returns, and `flush=True` also puts it on another site's
disk. In mode "ab", each `flush()` is one write. So once it has returned, an open session at that node and a
new one at another must see the line, and the line must outlast the loss of the site; cut off from the others,
it must raise. The control closes the file after each line."""

import shutil
import sys
import time

import fsspec
from rig import CLUSTER, A, at, attempt, check, dev, kill, refused, up, verdict
from routes import at_node

CONTROL = "control" in sys.argv
up(sites="arden,brisk", nodes=3)
# A session that is open already sees a publication only once its node has heard, so both use one node.
other, unseen, unseen_elsewhere = at_node(A[0]), 0, 0
fs = fsspec.filesystem("plait", config=str(CLUSTER / f"only-{A[0]}.toml"))
file = fs.open("c/progress", "ab")
for k in range(1, 51):
    file.write(b"x")
    file.flush()
    if CONTROL:
        file.close()
        file = fs.open("c/progress", "ab")
    unseen += attempt(lambda: other.get("progress")) != b"x" * k
    with at_node(A[1 + k % 2]) as later:
        unseen_elsewhere += attempt(lambda: later.get("progress")) != b"x" * k
file.close()
check("appends that another session did not see on return", not unseen, f"{unseen} of 50")
check(
    "appends that a new session at another node did not see",
    not unseen_elsewhere,
    f"{unseen_elsewhere} of 50",
)

fs = fsspec.filesystem("plait", flush=True, timeout=5)
fs.pipe("c/journal", b"start\n")
file = fs.open("c/journal", "ab")
dev("partition", "arden")
file.write(b"result\n")
outcome = attempt(file.close if CONTROL else file.flush)
kill(*A)
for node in A:
    shutil.rmtree(CLUSTER / node / "data")
dev("heal")
time.sleep(3)
left = at("brisk").get("journal")
check(
    "with flush=True in a partition",
    refused(outcome) or b"result" in left,
    f"flush() gave {outcome!r}; after the site's loss {left}",
)

verdict("an append that is published, and with flush=True flushed or refused")

"""Arden is full, and shows a rename, a delete and a new file of Brisk's. It is cut off and restarts on its own disks, and the
operator vouches for them, which is true. Arden must show what it showed before. Variant: `control` (Arden has room)."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, run, start, up, verdict

NODES = A[:2]
up(sites="arden,brisk")
if "control" not in sys.argv:
    kill(*NODES)
    for node in NODES:
        file = CLUSTER / node / "node.toml"
        file.write_text('space_limit = "64MiB"\n' + file.read_text())
    start(*NODES)


def names():
    return attempt(lambda: [it.path for it in at(timeout=5).list("d")])


def settle(seconds):
    end = now() + seconds
    while (seen := names()) != ["d/last", "d/result"] and now() < end:
        time.sleep(1)
    return seen == ["d/last", "d/result"], seen


with at("brisk") as s:
    s.put("d/deleted", b"old")
    s.flush()
    for k in range(80):
        s.put(f"bulk/{k}", os.urandom(1 << 20))
    time.sleep(5)
    s.put("draft", os.urandom(1 << 20))
    s.rename("draft", "d/result")
    s.delete("d/deleted")
    s.delete("bulk/0")
    s.put("d/last", b"")
check("before the restart (control)", *settle(60))
time.sleep(3)
dev("partition", "arden")
kill(*NODES)
start(*NODES)
time.sleep(2)
done = run("plait", "admin", "vouch", CLUSTER, "arden")
check("vouch", done.returncode == 0, done.stdout + done.stderr)
check("after it", *settle(25))
verdict("the site to show what it had shown")

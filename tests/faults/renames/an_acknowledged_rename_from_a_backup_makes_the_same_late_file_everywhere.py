"""Arden renames a log while Brisk is down, and then goes back to older disks. Brisk appends to the log
through an open file, deletes it, and prunes its index. Arden's newer disks then bring the rename back. Both
sites must list the same files. In the control Brisk has no time to prune."""

import sys
import time

import fsspec
from rig import CLUSTER, A, B, at, back_up, check, config, kill, restore, run, start, up, verdict

arden, brisk = A[:2], B[:2]


def start_all(*nodes):
    start(*nodes)
    run("plait", "health", "--wait", "60s", check=True)


up("--retention", "1s", "--rtt", "10", sites="arden,brisk")
with at() as s:
    s.put("log", b"")
    s.flush(30)
kill(*arden)
back_up(*arden)
start_all(*arden)
kill(*brisk)
with at() as s:
    s.rename("log", "log.1")
kill(*arden)
for node in arden:
    for old, new in ("data", "newer"), ("backup", "data"), ("newer", "backup"):
        (CLUSTER / node / old).rename(CLUSTER / node / new)
start_all(*arden, *brisk)

files = fsspec.filesystem("plait", config=config("brisk"))
with files.open("c/log", "ab") as file:
    file.write(b"line\n")
files.rm_file("c/log")
with at("brisk", container="other") as s:
    # Enough dead records for the replicas to prune.
    for _ in range(4):
        s.put_many((str(k), b"") for k in range(3000))
time.sleep(0 if "control" in sys.argv else 15)
kill(*arden)
restore(*arden)
start(*arden)

token = at(timeout=60).site_token()
seen = [[it.path for it in at(site, after=token, timeout=60).list("")] for site in ("arden", "brisk")]
check("the listings", seen[0] == seen[1] and "log.1" in seen[0], seen)
verdict("one listing")

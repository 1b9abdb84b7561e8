"""In a partition Brisk empties a log, and overwrites a table's first bytes. Two seconds later Arden appends to the log,
overwrites the same bytes, and renames their directory. Arden's writes are the later ones, so the renamed files must
have them after the heal. Control: nothing is renamed."""

import os
import sys
import time

from rig import TMP, at, check, dev, mount, now, up, verdict


def write(path, mode, data):
    with open(path, mode, 0) as file:
        file.write(data)
        os.fsync(file)


up(sites="arden,brisk")
session = at()
session.put_many({"run/log": b"old\n", "run/table": b"old\n"})
near, far = (mount("c", TMP / site, site) for site in ("arden", "brisk"))
for top in (near, far):
    os.getxattr(top, f"user.plait.after.{session.token()}")
dev("partition", "brisk")
os.truncate(far / "run/log", 0)
write(far / "run/table", "r+b", b"1st")
time.sleep(2)
write(near / "run/log", "ab", b"result\n")
write(near / "run/table", "r+b", b"2nd")
folder = "run" if "control" in sys.argv else (near / "run").rename(near / "done").name
dev("heal")
for top in (near, far):
    session.wait_for(os.getxattr(top, "user.plait.token").decode(), timeout=60)
deadline = now() + 15
while now() < deadline and any(".late-" in it.path for it in session.list()):
    time.sleep(0.2)
log, table = session.get_many([f"{folder}/log", f"{folder}/table"])
check("the log", log.endswith(b"result\n"), log)
check("the table", table == b"2nd\n", table)
verdict("the later writes to stay")

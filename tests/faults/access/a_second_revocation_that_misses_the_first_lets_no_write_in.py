# also: control
"""Kim is revoked while Arden is down. Arden starts cut off, and there she overwrites a file. A second
operator then revokes her too, from a copy of the directory that is older than her revocation, while Brisk is
down. Her write must not show. Control: he uses the present directory."""

import shutil
import sys
import time

from rig import CLUSTER, TMP, A, B, at, check, config, kill, plait, run, start, up, verdict

up(sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
stale = shutil.copytree(CLUSTER, TMP / "stale", ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
with at() as session:
    session.put("f", b"good")
    session.flush()

kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "kim")
kill(*B[:2])
start(*A[:2])
hers = plait.connect(config("arden.kim"), "c")
hers.put("f", b"hers")
time.sleep(3)
run("plait", "admin", "revoke", CLUSTER if "control" in sys.argv else stale, "kim")
start(*B[:2])
time.sleep(8)

for site in ("arden", "brisk"):
    data = at(site).get("f")
    check(f"the file at {site}", data == b"good", data)
verdict("a second revocation to let in nothing that she wrote after the first")

"""A cluster's only site is backed up, Kim is revoked, and the site is restored in place with `rsync -a --delete`. The manual says
that the site then waits for `vouch`, which brings it the revocation. So Kim must neither read nor replace a file. In the
control the data directories are deleted before `rsync` puts them back."""

import shutil
import sys

from rig import CLUSTER, A, at, check, config, dev, run, up, verdict

up(nodes=3)
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with at() as session:
    session.put("f", b"secret")
dev("down")
for node in A:
    run("rsync", "-a", f"{CLUSTER / node}/data/", CLUSTER / node / "backup", check=True)
dev("up")
assert any(run("plait", "admin", "revoke", CLUSTER, "kim").returncode == 0 for _ in range(5))

for node in A:
    dev("stop", node)
for node in A:
    if "control" in sys.argv:
        shutil.rmtree(CLUSTER / node / "data")
    run("rsync", "-a", "--delete", f"{CLUSTER / node}/backup/", CLUSTER / node / "data", check=True)
for node in A:
    dev("start", node)

kim = ["plait", "--config", config("arden.kim")]
read = run(*kim, "cat", "--timeout", "15", "c/f")
check("Kim's read", read.stdout != "secret", read.stdout + read.stderr)
run(*kim, "put", "--timeout", "5", "-", "c/f", input="Kim's")
assert any(run("plait", "admin", "vouch", CLUSTER, "arden").returncode == 0 for _ in range(5))
check("the file after the vouch", (seen := at().get("f")) == b"secret", seen)
verdict("a restored site to refuse a revoked user")

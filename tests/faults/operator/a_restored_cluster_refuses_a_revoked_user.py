# xfail
"""Both sites of a cluster are backed up, Kim is revoked, and both are restored from copies, as the manual says. They know their disks
to be copies, and the deployment directory has the revocation. Kim must neither read nor replace a file. In the control only
Arden is restored."""

import sys

from rig import CLUSTER, A, B, at, back_up, check, config, dev, kill, restore, run, start, up, verdict

up("--rtt", "10", sites="arden,brisk")
nodes = A[:2] if "control" in sys.argv else A[:2] + B[:2]
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with at() as session:
    session.put("f", b"secret")
    session.flush()
dev("down")
back_up(*nodes)
dev("up")
assert any(run("plait", "admin", "revoke", CLUSTER, "kim").returncode == 0 for _ in range(5))

kill(*nodes)
restore(*nodes)
start(*nodes)
kim = ["plait", "--config", config("arden.kim")]
read = run(*kim, "cat", "--timeout", "30", "c/f")
check("Kim's read", read.stdout != "secret", read.stdout + read.stderr)
run(*kim, "put", "--timeout", "5", "-", "c/f", input="Kim's")
for site in "arden", "brisk":
    assert any(run("plait", "admin", "vouch", CLUSTER, site).returncode == 0 for _ in range(5))
check("the file after the vouches", (seen := at().get("f")) == b"secret", seen)
verdict("a restored cluster to refuse a revoked user")

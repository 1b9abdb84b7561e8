"""A node hears of a revocation from its neighbours before the command reaches it. Its audit log must still name that."""

import time

from rig import CLUSTER, A, check, dev, now, run, up, verdict

up("--threads", "1", nodes=3)
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
dev("stop", A[2])
assert run("plait", "admin", "revoke", CLUSTER, "kim").returncode == 1
dev("start", A[2])
run("plait", "health", "--strict", "--wait", "60s", check=True)
run("plait", "admin", "revoke", CLUSTER, "kim", check=True)


def is_audited(node):
    files = (CLUSTER / node / "data" / "audit").iterdir()
    return any("revoke the credentials of kim" in file.read_text() for file in files)


end = now() + 20
while (silent := [node for node in A if not is_audited(node)]) and now() < end:
    time.sleep(0.2)
check("the nodes whose logs lack it", not silent, silent)
verdict("the revocation in the audit log of each node that was sent it")

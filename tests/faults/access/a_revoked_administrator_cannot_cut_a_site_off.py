"""An administrator is revoked while one site is down. That site starts again, cut off from the other, and the
former administrator revokes the other site's node keys there. Once the link is back, the sites must hear each
other. With `control` she revokes nothing."""

import sys

from rig import CLUSTER, A, at, attempt, check, dev, former_administrator, kill, run, start, up, verdict

up(sites="arden,brisk")
own = former_administrator()
kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
dev("partition", "arden")
start(*A[:2])
if "control" not in sys.argv:
    rotate = ["plait", "admin", "rotate", own, "brisk-0", "brisk-1"]
    run(*rotate, check=True)
    run(*rotate, "--finish", "--force", "--timeout", "1")
    log = next(CLUSTER.glob("arden-0/**/admin.log")).read_text()
    check("Arden takes her act (control)", '"name":"eve"' in log, log[-300:])
dev("heal")
session = at("brisk")
session.put("f", b"data")
check("a flush to Arden", (outcome := attempt(lambda: session.flush(10))) is None, repr(outcome))
check("a read at Arden", (seen := attempt(lambda: at(timeout=5).get("f"))) == b"data", repr(seen))
verdict("the sites to meet again")

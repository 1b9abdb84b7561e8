"""A cluster's only site is backed up, a node's key is rotated, and the site is restored. `revoke` of a user must succeed before the
`vouch` lets users in. In the control no key is rotated."""

import sys

from rig import CLUSTER, A, back_up, check, dev, kill, restore, run, start, up, verdict


def admin(verb, *args):
    for _ in range(2):
        if (done := run("plait", "admin", verb, CLUSTER, *args)).returncode == 0:
            break
    return done


up()
nodes = A[:2]
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
dev("down")
back_up(*nodes)
dev("up")
if "control" not in sys.argv:
    admin("rotate", nodes[1]).check_returncode()
    admin("rotate", nodes[1], "--finish").check_returncode()
kill(*nodes)
restore(*nodes)
start(*nodes)
done = admin("revoke", "kim")
check("revoke", done.returncode == 0, done.stdout + done.stderr)
verdict("a user's revocation to be confirmed")

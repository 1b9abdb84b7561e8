"""A cluster's only site is backed up. A node's key is then replaced and revoked by `rotate --finish`. The site is restored, and `vouch`
brings it the deployment directory's revocations. A node that starts with the revoked key must stay shut out, and so get no data.
In the control the backup is made after the revocation."""

import shutil
import sys

from rig import CLUSTER, A, at, back_up, check, config, dev, kill, restore, run, start, up, verdict


def admin(verb, *args):
    assert any(run("plait", "admin", verb, CLUSTER, *args).returncode == 0 for _ in range(5)), verb


def back_up_all():
    dev("down")
    back_up(*A)
    dev("up")


up(nodes=3)
with at() as session:
    session.put("f", b"secret")
key = CLUSTER / A[2] / "node.pem"
revoked = key.read_bytes()
if "control" not in sys.argv:
    back_up_all()
admin("rotate", A[2])
admin("rotate", A[2], "--finish")
if "control" in sys.argv:
    back_up_all()

kill(*A)
restore(*A)
start(*A)
admin("vouch", "arden")
health = ["plait", "--config", config(), "health", "--strict", "--wait"]
run(*health, "100", check=True)

kill(A[2])
shutil.rmtree(CLUSTER / A[2] / "data")
key.write_bytes(revoked)
run("plait", "dev", "start", CLUSTER, A[2])
done = run(*health, "20")
check("health beside a node with the revoked key", done.returncode != 0, done.stdout + done.stderr)
found = run("grep", "-rlaF", "secret", CLUSTER / A[2] / "data").stdout
check("its files that have the container's bytes", not found, found)
verdict("a revoked key to stay shut out")

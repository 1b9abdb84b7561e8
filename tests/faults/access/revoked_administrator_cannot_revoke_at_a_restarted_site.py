"""An administrator is revoked while one site is down. That site starts again, cut off from the other, and the
former administrator revokes a user there. That must not stand once the sites are linked again. With `control`
the site is up when the administrator is revoked."""

import shutil
import sys
import time

from rig import CLUSTER, TMP, A, attempt, check, config, dev, kill, plait, refused, run, start, up, verdict

up(sites="arden,brisk")
own = TMP / "eve"
own.mkdir(mode=0o700)
for name in ("topology.toml", "authority.key"):  # The command wants both, and signs nothing.
    shutil.copy(CLUSTER / name, own)
run(
    "plait",
    "credential",
    CLUSTER,
    "arden",
    "eve",
    "--admin",
    "--output",
    own / "arden.admin.toml",
    check=True,
)
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "c", check=True)

if "control" not in sys.argv:
    kill(*A[:2])
run("plait", "admin", "revoke", CLUSTER, "eve")
if "control" in sys.argv:
    kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
run("plait", "admin", "revoke", own, "kim", "--unlisted")
dev("heal")
time.sleep(8)
answer = attempt(lambda: plait.connect(config("brisk.kim"), "c", timeout=10).exists("f"))
check("brisk admits the user", not refused(answer), repr(answer))
verdict("no lasting act by a revoked administrator")

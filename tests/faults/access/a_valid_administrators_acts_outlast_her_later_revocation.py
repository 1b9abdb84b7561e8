"""Brisk is down, Arden restarts, and the operator vouches for it. Ann, a valid administrator, sets a quota
and revokes a user's stolen credentials, from her copy of the directory. Both are in force. Later Ann
leaves, and the operator revokes her, at Arden. No other site has revoked her, and her acts are older than
her revocation. When Brisk returns, they must stand. Control: Ann is not revoked."""

import shutil
import sys
import time

from rig import CLUSTER, TMP, A, B, at, attempt, check, config, kill, plait, refused, run, start, up, verdict

up("--threads", "1", sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
own = TMP / "ann"
own.mkdir(mode=0o700)
for name in ("topology.toml", "authority.key"):
    shutil.copy(CLUSTER / name, own)
run(
    "plait",
    "credential",
    CLUSTER,
    "arden",
    "ann",
    "--admin",
    "--output",
    own / "arden.admin.toml",
    check=True,
)
with at(container="q") as session:
    session.put("f", b"x")
    session.flush()
kill(*B[:2], *A[:2])
start(*A[:2])
run("plait", "admin", "vouch", CLUSTER, "arden", check=True)
run("plait", "admin", "quota", own, "q", "--bytes", "1MiB", "--files", "100", check=True)
print(run("plait", "admin", "revoke", own, "--file", config("arden.kim")).stdout)
time.sleep(2)


def state(note):
    put = attempt(lambda: at(container="q", timeout=10).put("big", bytes(2 << 20)))
    check(f"the quota holds {note}", isinstance(put, plait.QuotaError), repr(put))
    put = attempt(lambda: plait.connect(config("arden.kim"), "c", timeout=10).put("f", b"thief"))
    check(f"Kim is refused {note}", refused(put), repr(put))


state("at first (control)")
if "control" not in sys.argv:
    print(run("plait", "admin", "revoke", CLUSTER, "ann").stdout)
state("after Ann's revocation")
start(*B[:2])
time.sleep(6)
state("once Brisk is back")
print("quotas:", repr(run("plait", "admin", "quota", CLUSTER).stdout))
verdict("a valid administrator's acts to outlast her later revocation")

# xfail
"""Brisk is the only site of `genomes`. It is down while Kim is revoked, and starts again on its own disks, cut off. Kim must read no file.
What she writes must not show once the link has healed. No disk is restored or rolled back. In the control Arden keeps `genomes` too."""

import time

from _placed import CONTROL, admin, cli
from rig import CLUSTER, B, at, attempt, check, dev, kill, refused, run, start, up, verdict

SECRET = b"controlled data"
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk" if CONTROL else "brisk")
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "genomes", check=True)
with at("brisk", "genomes") as session:
    session.put("secret", SECRET)
time.sleep(2)
kill(*B[:2])
admin("revoke", "kim")
dev("partition", "brisk")
start(*B[:2])
time.sleep(6)

got = attempt(lambda: at("brisk.kim", "genomes", timeout=5).get("secret"))
check("the revoked user's read", refused(got), repr(got))
print("her put:", repr(attempt(lambda: at("brisk.kim", "genomes", timeout=5).put("secret", b"hers"))))
time.sleep(1)
dev("heal")
assert cli("brisk", "health", "--strict", "--wait", "40").returncode == 0
time.sleep(3)
check("the file after the link has healed", (got := at("brisk", "genomes").get("secret")) == SECRET, got)
verdict("no read, and a write that is withheld")

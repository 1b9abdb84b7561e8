"""A user is revoked while one site is down. That site starts again, cut off from the other, and the user
replaces a file there. The operator vouches for the site's disks, from the directory that recorded the
revocation, and later the link returns. The user's write must be refused, or never show. With `control` the
site is up when the credentials are revoked."""

import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, kill, plait, refused, run, start, up, verdict

up(sites="arden,brisk")
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
with plait.connect(config("arden.kim"), "c") as s:
    s.put("f", b"good")
    s.flush()
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "c", check=True)
ask_brisk = lambda: attempt(lambda: plait.connect(config("brisk.kim"), "c", timeout=10).exists("f"))
check("brisk admits her at first (control)", not refused(answer := ask_brisk()), repr(answer))

if "control" not in sys.argv:
    kill(*A[:2])
print(
    "revoke exits", run("plait", "admin", "revoke", CLUSTER, "kim").returncode
)  # It may fail while a site is silent.
check("brisk refuses her (control)", isinstance(answer := ask_brisk(), plait.DeniedError), repr(answer))
if "control" in sys.argv:
    kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
time.sleep(4)
put = attempt(lambda: plait.connect(config("arden.kim"), "c", timeout=10).put("f", b"revoked"))
run("plait", "admin", "vouch", CLUSTER, "arden")
time.sleep(3)
dev("heal")
time.sleep(10)
seen = {site: at(site).get("f") for site in ("arden", "brisk")}
check(
    "the revoked write never shows",
    set(seen.values()) == {b"good"},
    f"her put gave {put!r}, the sites show {seen}",
)
verdict("no write by revoked credentials shows")

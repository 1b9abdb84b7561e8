"""Arden is the only site of `genomes`. It is down while an administrator is revoked, and starts again cut off. She then sets a quota of one byte
on the container, and revokes Kim. Her commands must fail, or be undone once the sites are linked again. In the control Brisk keeps `genomes` too."""

import time

from _placed import CONTROL, admin, said
from rig import (
    CLUSTER,
    A,
    at,
    attempt,
    check,
    dev,
    former_administrator,
    kill,
    refused,
    run,
    start,
    up,
    verdict,
)

up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk" if CONTROL else "arden")
own = former_administrator(has_key=True)
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "genomes,open", check=True)
kill(*A[:2])
admin("revoke", "eve")
dev("partition", "arden")
start(*A[:2])
time.sleep(5)
print("her quota:", said(run("plait", "admin", "quota", own, "genomes", "--bytes", "1", "--files", "none")))
print("her revocation:", said(run("plait", "admin", "revoke", own, "kim", "--unlisted")))
time.sleep(3)
dev("heal")
time.sleep(12)

quotas = run("plait", "admin", "quota", CLUSTER, check=True).stdout.strip()
check("the cluster lists no quota (control)", not quotas, repr(quotas))
check(
    "Kim can use an ordinary container (control)",
    not refused(got := attempt(lambda: at("arden.kim", "open").put("f", b""))),
    repr(got),
)
check(
    "a put to genomes",
    not refused(got := attempt(lambda: at("arden", "genomes").put("f", b"some bytes"))),
    repr(got),
)
check(
    "Kim's look at genomes",
    not refused(got := attempt(lambda: at("arden.kim", "genomes").exists("f"))),
    repr(got),
)
verdict("no lasting act by a revoked administrator")

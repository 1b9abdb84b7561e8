"""An administrator is revoked while one site is down. That site starts again, cut off from the other, and the
former administrator sets a quota of one byte there. The command must fail, or its change must not stand once
the sites are linked again. With `control` the site is up when the credentials are revoked."""

import sys
import time

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
    attempt,
    check,
    dev,
    former_administrator,
    kill,
    plait,
    refused,
    run,
    start,
    up,
    verdict,
)

up(sites="arden,brisk")
own = former_administrator(has_key=True)
run(
    "plait",
    "credential",
    CLUSTER,
    "brisk",
    "eve",
    "--admin",
    "--output",
    TMP / "eve-at-brisk.toml",
    check=True,
)
check(
    "her credentials work at first (control)", run("plait", "admin", "quota", own).returncode == 0, "listed"
)
ask_brisk = lambda: attempt(lambda: plait.connect(TMP / "eve-at-brisk.toml", "c", timeout=10).exists("f"))
check("they work at brisk too (control)", not refused(answer := ask_brisk()), repr(answer))

if "control" not in sys.argv:
    kill(*A[:2])
print(
    "revoke exits", run("plait", "admin", "revoke", CLUSTER, "eve").returncode
)  # It may fail while a site is silent.
check("brisk refuses her (control)", isinstance(answer := ask_brisk(), plait.DeniedError), repr(answer))
if "control" in sys.argv:
    kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
time.sleep(4)
acted = run("plait", "admin", "quota", own, "c", "--bytes", "1")
dev("heal")
time.sleep(10)
quotas = run("plait", "admin", "quota", CLUSTER, check=True).stdout
put = attempt(lambda: at("brisk").put("f", b"some bytes"))
check(
    "her quota does not stand",
    not quotas.strip() and not refused(put),
    f"exit {acted.returncode}, quotas {quotas!r}, a put at brisk {put!r}",
)
verdict("no lasting act by a revoked administrator")

# also: relayed
"""Brisk loses its disks and returns with empty ones, as the manual allows. It has only a small part of the
data again when the operator runs `plait admin retire arden` without `--force`. Arden answers, and is the only
site with the files. Either the command refuses, or Brisk can read every flushed file. Variant: `relayed`
(Corvel flushed the files to Arden, was lost and was retired, and Brisk lags). The control lets Brisk keep, or
get, the files."""

import random
import shutil
import sys
import time

from rig import CLUSTER, B, C, at, attempt, check, dev, kill, run, start, verdict

is_relayed, is_control = "relayed" in sys.argv, "control" in sys.argv
dev("up", "--sites", "arden,brisk,corvel" if is_relayed else "arden,brisk", "--rtt", "20")
for site in ("arden", "corvel") if is_relayed and not is_control else ():
    run("plait", "admin", "cap", CLUSTER, site, "brisk", "2", check=True)
files = {f"results/{k}": random.randbytes(1 << 16) for k in range(500)}
with at("corvel" if is_relayed else "arden") as s:
    s.put_many(files)
    s.flush(timeout=60)
time.sleep(3)

if is_relayed:
    kill(*C)
    run("plait", "admin", "retire", CLUSTER, "corvel", "--yes", check=True)
else:
    dev("up", "--mbit", "4")  # The files now need a minute.
    kill(*B)
    for node in () if is_control else B:
        shutil.rmtree(CLUSTER / node / "data")
    start(*B)
    time.sleep(8)

print("at arden: unflushed_bytes", at("arden").status()["unflushed_bytes"])
print("at brisk: held_bytes", [node["held_bytes"] for node in at("brisk").status()["nodes"]])
retire = run("plait", "admin", "retire", CLUSTER, "arden", "--yes")
print("retire exits", retire.returncode, retire.stdout.strip(), retire.stderr.strip())
if retire.returncode:
    check("retire", True, "refused")
else:
    time.sleep(15)
    s, sample = at("brisk", timeout=5), list(files)[99::100]
    bad = [got for name in sample if (got := attempt(lambda: s.get(name))) != files[name]]
    check(
        "flushed files that Brisk cannot read after the retirement",
        not bad,
        f"{len(bad)} of {len(sample)} {bad[:1]!r}",
    )
    print("at brisk:", {key: s.status()[key] for key in ("caught_up", "missing")})

verdict("`retire` without `--force` to refuse a site that answers and has data that no other has")

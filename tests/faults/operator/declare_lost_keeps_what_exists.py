"""A job flushes files from Arden to Brisk, while a slow link has brought Corvel only word of them. Then
Corvel is cut off, and its status lists the range as missing. The operator, who reaches all three sites, runs
`plait admin declare-lost` for that lane. Arden and Brisk hold two sound copies each, and answer. Either the
command refuses, or they go on showing the flushed files. The control declares nothing."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, run, verdict

dev("up", "--rtt", "20")
for site in ("arden", "brisk"):
    run("plait", "admin", "cap", CLUSTER, site, "corvel", "2", check=True)
files = {f"results/{k}": os.urandom(1 << 16) for k in range(200)}
with at("arden") as s:
    s.put_many(files)
    s.flush()
time.sleep(2)
dev("partition", "corvel")
time.sleep(5)

missing = at("corvel").status()["missing"]
print("missing at corvel:", missing, "; at arden:", at("arden").status()["missing"])
for lane in {it["lane"] for it in missing if "control" not in sys.argv}:
    declared = run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes")
    print(declared.returncode, declared.stdout, declared.stderr)
dev("heal")
time.sleep(10)

for site in ("arden", "brisk"):
    seen = attempt(lambda: at(site).get_many(list(files)))
    lost = (
        len(files)
        if isinstance(seen, Exception)
        else sum(got != data for got, data in zip(seen, files.values()))
    )
    check(f"flushed files that are gone at {site}", lost == 0, f"{lost} of {len(files)}")

verdict("`declare-lost` to leave a range of which an answering site has a sound copy")

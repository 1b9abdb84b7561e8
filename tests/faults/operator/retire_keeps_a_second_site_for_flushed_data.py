"""A job at Arden flushes its results, and Corvel confirms them, since Brisk's links are slow. The operator
retires Corvel, which is sound and answers, without `--force`. Then one site is lost: Arden. Flushed data
survives the loss of a whole site, so either `retire` refuses or waits, or Brisk gets the files. The control
loses Arden without retiring Corvel."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, run, verdict

dev("up", "--rtt", "20")
for site in ("arden", "corvel"):
    run("plait", "admin", "cap", CLUSTER, site, "brisk", "2", check=True)
files = {f"results/{k}": os.urandom(1 << 16) for k in range(250)}
with at("arden") as s:
    s.put_many(files)
    s.flush(timeout=60)
time.sleep(2)
print("unflushed at arden:", at("arden").status()["unflushed_bytes"])
if "control" not in sys.argv:
    retire = run("plait", "admin", "retire", CLUSTER, "corvel", "--yes", timeout=100)
    print("retire exits", retire.returncode, retire.stdout.strip(), retire.stderr.strip())
    time.sleep(3)
    print("unflushed at arden:", at("arden").status()["unflushed_bytes"])
kill(*A)

deadline = now() + 100
while True:
    seen = attempt(lambda: at("brisk", timeout=5).get_many(list(files)))
    gone = (
        len(files)
        if isinstance(seen, Exception)
        else sum(got != data for got, data in zip(seen, files.values()))
    )
    if not gone or now() > deadline:
        break
    time.sleep(2)
check("flushed files that Brisk does not have", not gone, f"{gone} of {len(files)}")

verdict("flushed data to survive the loss of one site, also after a sound one was retired")

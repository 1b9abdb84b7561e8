"""Corvel has lost its links to the other sites, and has nothing unflushed. The operator still reaches it, and retires it
without `--force`. A job that runs there writes a minute later. Either `retire` refuses, or the write fails, or it shows
after the heal. In the control the links are up."""

import sys
import time

from rig import CLUSTER, at, attempt, check, dev, refused, run, verdict

dev("up", "--nodes", "2", "--rtt", "20")
job = at("corvel", timeout=10)
job.put("before", b"x")
job.flush()
time.sleep(3)
if "control" not in sys.argv:
    dev("partition", "corvel")
time.sleep(3)
done = run("plait", "admin", "retire", CLUSTER, "corvel", "--yes")
print(done.stdout, done.stderr)
time.sleep(65)
written = attempt(lambda: (job.put("f", b"acknowledged"), job.publish()))
job.abort()
dev("heal")
time.sleep(15)
seen = attempt(lambda: at().get("f"))
check(
    "the write",
    refused(written) or seen == b"acknowledged",
    f"retire exits {done.returncode}, the put {'fails' if refused(written) else 'is published'}, arden reads {seen!r}",
)
verdict("a site that answered `retire` to acknowledge nothing that is then lost")

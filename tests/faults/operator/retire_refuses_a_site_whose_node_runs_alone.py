"""Corvel is cut off from Arden and has published files that only it holds. Its power fails, and one of its two nodes comes
back, with all the files. The operator, who reaches that node, runs `plait admin retire corvel --yes`. "If any of its nodes
answers", that takes `--force`. In the control that node has kept running."""

import os
import sys
import time

from rig import CLUSTER, C, at, attempt, check, dev, kill, pid_of, refused, run, up, verdict

up("--rtt", "20", sites="arden,corvel", nodes=2)
with at("corvel") as s:
    s.put("old", b"x")
    s.flush(30)
dev("partition", "corvel")
files = {f"results/{k}": os.urandom(3000) for k in range(50)}
with at("corvel") as s:
    s.put_many(files)
kill(C[0])
if "control" not in sys.argv:
    kill(C[1])
    run("plait", "dev", "start", CLUSTER, C[1])
time.sleep(6)
os.kill(pid_of(C[1]), 0)
done = run("plait", "admin", "retire", "--yes", CLUSTER, "corvel")
print(done.returncode, done.stdout, done.stderr)
if done.returncode:
    check("retire", True, "refused")
else:
    dev("heal")
    time.sleep(5)
    found = attempt(lambda: {it.path for it in at("arden").list("results")})
    gone = len(files) if refused(found) else len(set(files) - found)
    check("Corvel's published files that are gone", not gone, f"{gone} of {len(files)}")
verdict("`retire` without `--force` to refuse a site of which a node answers")

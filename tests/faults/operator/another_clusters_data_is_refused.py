"""An operator tries Plait out, then makes the real cluster with a second `plait init`. Later one node of the
real cluster is given the data directory that the node of the same name had in the trial: a wrong backup, or a
reused disk. The node must refuse that directory, or at least the real cluster must go on showing its own
flushed files and none of the trial's. The control gives the node an empty directory."""

import shutil
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, dev, kill, run, verdict

OPTIONS = ["--sites", "arden,brisk", "--rtt", "20"]
dev("up", *OPTIONS)
run(
    "plait", "admin", "cap", CLUSTER, "arden", "brisk", "500", check=True
)  # Any change, so that its topology is the newer.
with at() as s:
    s.put("results/sample", b"flushed in the real cluster")
    s.put("results/other", b"flushed in the real cluster")
    s.flush()

trial = TMP / "trial"
try:
    run("plait", "dev", "up", trial, *OPTIONS, check=True)
    for k in range(6):  # Sessions spread over the nodes, so that each node has some.
        run(
            "plait",
            "--config",
            trial / "arden.toml",
            "put",
            "-",
            "c/results/sample",
            input="from the trial",
            check=True,
        )
        run("plait", "--config", trial / "arden.toml", "rm", "c/results/other", check=True)
        run(
            "plait",
            "--config",
            trial / "arden.toml",
            "put",
            "--flush",
            "-",
            f"secret/{k}",
            input="from the trial",
            check=True,
        )
finally:
    run("plait", "dev", "down", trial)

kill("arden-0")
shutil.rmtree(CLUSTER / "arden-0/data")
if "control" not in sys.argv:
    shutil.copytree(trial / "arden-0/data", CLUSTER / "arden-0/data")
started = run("plait", "dev", "start", CLUSTER, "arden-0")
print("the node", "refuses the directory" if started.returncode else "starts")
time.sleep(15)

for site in ("arden", "brisk"):
    seen = attempt(lambda: at(site, timeout=10).get_many(["results/sample", "results/other"]))
    check(f"the flushed files at {site}", seen == [b"flushed in the real cluster"] * 2, seen)
    leaked = attempt(lambda: at(site, "secret", timeout=10).exists(""))
    check(f"the trial's container shows at {site}", leaked is not True, leaked)

verdict("a node to refuse another cluster's data directory")

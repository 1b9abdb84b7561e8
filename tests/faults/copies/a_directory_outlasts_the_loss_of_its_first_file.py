"""During a WAN outage a job writes `results/first` and then twenty more files there. Both copies of the first
file's batch are damaged, and the operator declares the range that `plait status` lists lost. "Other reads
work": at every site, `results` must still be a directory that can be listed, and entered in a mount. The
control damages the batch of another file instead."""

import os
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, config, dev, mount, now, refused, run, up, verdict

up("--rtt", "20", sites="arden,brisk")
with at() as s:
    s.put("readme", b"x")
    s.flush()
dev("partition", "arden")
files = {f"results/{name}": os.urandom(1000) for name in ["first", *range(20)]}
with at() as s:
    for name, data in files.items():
        s.put(name, data)
        time.sleep(0.05)
victim = files.pop("results/7" if "control" in sys.argv else "results/first")
flips = 0
for segment in CLUSTER.glob("arden-*/data/lanes/*/*.seg"):
    if (place := segment.read_bytes().find(victim)) >= 0:
        with open(segment, "r+b") as file:
            os.pwrite(file.fileno(), bytes([victim[0] ^ 1]), place)
            os.fsync(file.fileno())
        flips += 1
check("both copies are damaged (control)", flips == 2, flips)
dev("down")
run("plait", "dev", "heal", CLUSTER)
run("plait", "dev", "up", CLUSTER)

deadline = now() + 60
while refused(status := attempt(lambda: at().status())) or not status["missing"]:
    assert now() < deadline, "nothing is listed as missing"
    time.sleep(1)
time.sleep(3)
for lane in {it["lane"] for it in status["missing"]}:
    print(run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes", check=True).stdout)
for site in ("arden", "brisk"):
    print(run("plait", "--config", config(site), "health", "--strict", "--wait", "40s").stdout.strip())
time.sleep(3)

for site in ("arden", "brisk"):
    s = at(site, timeout=10)
    check(
        f"the other files at {site} (control)",
        s.get_many(list(files)) == list(files.values()),
        "are readable",
    )
    check(f"exists('results') at {site}", (got := attempt(lambda: s.exists("results"))) is not False, got)
    listed = run("plait", "--config", config(site), "ls", "c/results")
    check(
        f"`plait ls c/results` at {site}",
        len(listed.stdout.split()) >= 20,
        f"{len(listed.stdout.split())} names {listed.stderr}",
    )
    top = mount("c", TMP / f"mnt-{site}", site)
    got = attempt((top / "results/3").read_bytes)
    check(
        f"results/3 in a mount at {site}",
        not isinstance(got, FileNotFoundError),
        got if refused(got) else "is there",
    )

verdict("a directory that has files to exist")

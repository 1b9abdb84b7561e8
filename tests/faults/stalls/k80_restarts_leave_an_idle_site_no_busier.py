# xfail sometimes
# heavy
"""Two nodes of five are killed and started 700 times in all, and each takes one write in each life. Once all that lies below
the floor, the idle site may use at most twice the processor time that it did at first. With `control` they restart four times."""

import os
import re
import subprocess
import time
from pathlib import Path

from commands import CONTROL, cli
from rig import CLUSTER, TMP, at, check_ratio, config, dev, pid_of, plait, spawn, threads, up, verdict

NODES, EACH = [f"arden-{k}" for k in range(5)], 2 if CONTROL else 350
up("--threads", "1", "--retention", "2s", nodes=len(NODES))
with at() as session:
    session.put("f", b"x")


def seconds():
    fields = [Path(f"/proc/{pid_of(node)}/stat").read_text().rsplit(")", 1)[1].split() for node in NODES]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def idle_cost():
    """In milliseconds a second, the least of three samples."""
    cli("health", "--strict", "--wait", "60s", check=True)
    time.sleep(10)
    samples = []
    for _ in range(3):
        before = seconds()
        time.sleep(2)
        samples.append((seconds() - before) * 500)
    return min(samples)


def restart(k):
    settings, file = CLUSTER / NODES[k] / "node.toml", TMP / f"{k}.toml"
    address = re.search(r'bind = "(.*)"', settings.read_text())[1]
    file.write_text(re.sub(r"nodes = \[[^]]*]", f'nodes = ["{address}"]', Path(config()).read_text()))
    dev("stop", NODES[k])
    for life in range(EACH):
        with spawn(["plait", "node", "--config", settings], stderr=subprocess.PIPE) as node:
            try:
                node.stderr.readline()
                plait.connect(file, "c").put(f"{k}/{life}", b"x")
            finally:
                node.kill()
    dev("start", NODES[k])


fresh = idle_cost()
threads(restart, 2)
check_ratio("the idle site's processor time", idle_cost(), fresh, "ms/s", limit=2)
verdict("at most twice the cost before the restarts")

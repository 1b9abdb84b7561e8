# xfail
"""A site is nearly full, but still takes writes. A user renames a folder of many files, whose records are larger than the
reserve. The rename may succeed or be refused. Either way, another user must then be able to delete the large files, and the site
must take writes again. With `control` there is no rename."""

import os
import time

from commands import CONTROL, cli, until
from rig import at, attempt, check, refused, up, verdict

LIMIT_MIB, FILES = 256, 80_000
up("--retention", "2s", "--threads", "1", "--space-limit", f"{LIMIT_MIB}MiB")


def free_mib():
    return [round(node["free_bytes"] / 2**20, 1) for node in at().status()["nodes"]]


with at() as session:
    for k in range(200):
        session.put(f"run/0/sample-{k}.bam", b"x", meta={"provenance": os.urandom(500).hex()})
    for k in range(1, FILES // 200):
        session.copy("run/0", f"run/{k}")
time.sleep(3)
with at(container="other") as session:
    while (spare := min(free_mib()) - LIMIT_MIB / 8) > 4:
        session.put(f"large/{time.time_ns()}", os.urandom(int(spare / 2) << 20))
        time.sleep(1)
check(
    "the site takes writes (control)",
    cli("put", "-", "other/probe", input="x").returncode == 0,
    f"{free_mib()} MiB free",
)

if not CONTROL:
    done = cli("mv", "--timeout", "10", "c/run", "c/done")
    print("mv:", done.returncode, done.stderr.strip(), attempt(free_mib))
done = cli("rm", "--timeout", "15", "-r", "other/large")
check("rm of the large files", done.returncode == 0, f"exit {done.returncode} {done.stderr}")
outcomes = []
until(
    lambda: outcomes.append(attempt(lambda: at(timeout=5).put("new", b"x"))) or not refused(outcomes[-1]), 75
)
print(cli("status").stdout)
check(
    "a write afterwards",
    not refused(outcomes[-1]),
    f"{outcomes[-1] or 'taken'}; {attempt(free_mib)} MiB free",
)
verdict("a site that recovers by deletes")

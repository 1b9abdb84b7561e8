"""A file is replaced, and its first version is freed. Then both disks with the replacement are destroyed, and the
operator declares lost all that the status lists, until it lists nothing. The file may be absent, readable or fail as
lost. It must not hang its readers while the site is "caught up" and `health --strict` passes. In the control the first
version is still within the retention window."""

import json
import os
import re
import shutil
import sys
import time
import tomllib
from pathlib import Path

from rig import CLUSTER, TMP, at, attempt, check, config, kill, now, plait, run, start, up, verdict

CONTROL = "control" in sys.argv
up("--retention", "10m" if CONTROL else "1s", nodes=5)
text, first = Path(config()).read_text(), os.urandom(4 << 20)


def put_through(k, data):
    file = TMP / f"{k}.toml"
    file.write_text(
        re.sub(r"nodes = \[[^\]]*\]", f"nodes = {json.dumps([tomllib.loads(text)['nodes'][k]])}", text)
    )
    file.chmod(0o600)
    with plait.connect(file, "c") as session:
        session.put("f", data)


def holders():
    return {node["name"]: node["held_bytes"] for node in at().status()["nodes"]}


def disks_with(data):
    files = [(node.name, file) for node in CLUSTER.glob("arden-*") for file in node.glob("data/lanes/*/*")]
    return {node for node, file in files if attempt(lambda: data in file.read_bytes()) is True}


# On a busy machine a session moves, or a third node stands in for a slow partner.
for _ in range(10):
    second = os.urandom(16)
    put_through(0, first)
    put_through(2, second)
    began = now()
    while not CONTROL and max(holders().values()) > 1 << 20:
        assert now() < began + 90, "the first version was not freed"
        time.sleep(1)
    time.sleep(3)
    disks = disks_with(second)
    if is_apart := len(disks) == 2 and "arden-0" not in disks:
        break
    print("the replacement is on", disks)
check("only two disks have the replacement (control)", is_apart, disks)
print(holders())

kill(*disks)
for node in disks:
    shutil.rmtree(CLUSTER / node / "data")
start(*disks)
declared, last = 0, now()
while now() < last + 30:
    status = at().status()
    for lane in {it["lane"] for it in status["missing"] + status["gaps"]}:
        print(
            run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes", check=True).stdout.splitlines()[-1]
        )
        declared, last = declared + 1, now()
    time.sleep(1)
check("a loss was declared (control)", declared, declared)

seen = attempt(lambda: at(timeout=20).get("f"))
status, health = at().status(), run("plait", "health", "--strict")
check(
    "the file",
    seen in (first, second) or isinstance(seen, (plait.LostError, plait.NotFoundError)),
    f"{'its first version' if seen == first else repr(seen)}, caught up: {status['caught_up']}, "
    f"missing: {status['missing']}, health: {health.stdout}{health.stderr}",
)
verdict("a file to be read, absent or lost once all that the status lists is declared lost")

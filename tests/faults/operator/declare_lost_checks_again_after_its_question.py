"""Two machines of a site of five are down, with both copies of some published files. The operator starts
`plait admin declare-lost`, which asks. Before the answer both machines come back: nothing is missing any
more, and a job reads the files. The command gives up only missing ranges, so it must refuse, or leave the
files. In the control the machines come back before the command starts."""

import os
import pty
import sys
import time

from rig import CLUSTER, at, attempt, check, kill, now, refused, run, spawn, start, up, verdict

up(nodes=5)
files = {f"results/{k}": os.urandom(1000) for k in range(50)}
with at() as s:
    s.put_many(files)
stored = [it for it in CLUSTER.glob("*/data/lanes/*/*.seg") if files["results/0"] in it.read_bytes()]
holders, lane = [it.parents[3].name for it in stored], stored[0].parent.name
check("two machines have the files (control)", len(holders) == 2, holders)
kill(*holders)
deadline = now() + 60
while refused(status := attempt(lambda: at().status())) or not status["missing"]:
    assert now() < deadline, "nothing is listed as missing"
    time.sleep(1)
lane = status["missing"][0]["lane"]


def come_back():
    start(*holders)
    run("plait", "health", "--strict", "--wait", "60s", check=True)
    check(
        "the files are back (control)",
        at().get_many(list(files)) == list(files.values()),
        at().status()["missing"],
    )


if "control" in sys.argv:
    come_back()
keyboard, terminal = pty.openpty()
declare = spawn(
    ["plait", "admin", "declare-lost", CLUSTER, lane], stdin=terminal, stdout=terminal, stderr=terminal
)
time.sleep(5)
if "control" not in sys.argv:
    check("the command is asking (control)", declare.poll() is None, os.read(keyboard, 4096))
    come_back()
os.write(keyboard, b"yes\n")
print("declare-lost exits", declare.wait(60), os.read(keyboard, 4096))
time.sleep(5)
seen = attempt(lambda: at().get_many(list(files)))
gone = len(files) if refused(seen) else sum(got != data for got, data in zip(seen, files.values()))
check("files with two sound copies that are gone", not gone, f"{gone} of {len(files)}")

verdict("`declare-lost` to give up only what is missing when it acts")

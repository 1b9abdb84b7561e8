"""One node of a site has `history = "1day"`, and the others have 2 s. The manual says that the longest holds. A file
is deleted, and stays in history. Then that node is restarted, and is down for 15 s. The file must still be in
history. With `control`, the node is not restarted."""

import re
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, run, up, verdict


def healthy():
    run("plait", "--config", config(), "health", "--strict", "--wait", "60s", check=True)


def earlier():
    with at(timeout=10) as session, session.at(made) as past:
        return past.get("results")


up("--retention", "2s", "--history", "2s", nodes=3)
dev("down")
file = CLUSTER / A[2] / "node.toml"
text, count = re.subn(r"(?m)^history = .*$", 'history = "1day"', file.read_text())
assert count == 1
file.write_text(text)
dev("up")

with at() as session:
    session.put("results", b"precious" * 1000)
    made = session.last_change("results")
    session.delete("results")
time.sleep(15)
length = at().status()["floor"]["history_s"]
check(
    "history before the restart (control)",
    earlier() == b"precious" * 1000,
    f"has the file, and lasts {length} s",
)

if "control" not in sys.argv:
    # The node is to be the cutter when it stops. A rolling restart of the others brings the role to it.
    for _ in range(6):
        if (cutter := at().status()["cutter"]) != A[2]:
            dev("stop", cutter)
            time.sleep(2)
            dev("start", cutter)
            healthy()
    print("the cutter is", at().status()["cutter"])
    dev("stop", A[2])
time.sleep(15)
dev("up")
healthy()
time.sleep(3)
got, length = attempt(earlier), at().status()["floor"]["history_s"]
check(
    "history afterwards", got == b"precious" * 1000, f"{got!r:.140}; the status says that it lasts {length} s"
)
verdict("a file that was deleted under a minute ago to be in a day's history")

"""One node of three is set to a day of history, and the others to none. The longest must hold. A file is deleted, and that
node, which makes the cuts, is stopped for 10 s. The file must still be in history. Variant: `control` (all have a day)."""

import re
import time

from _past import CONTROL, cli, floor, moment
from rig import CLUSTER, A, at, check, dev, up, verdict

up("--retention", "2s", "--history", "1day", nodes=3)
longest = at().status()["cutter"]
for node in [] if CONTROL else sorted(set(A) - {longest}):
    dev("stop", node)
    file = CLUSTER / node / "node.toml"
    text, count = re.subn(r"(?m)^history = .*", 'history = "0"', file.read_text())
    assert count == 1, text
    file.write_text(text)
    dev("start", node)
    time.sleep(2)
    assert 'history = "0"' in file.read_text()
with at() as s:
    s.put("thesis.txt", b"three years of work")
    before = moment()
    s.delete("thesis.txt")
time.sleep(20)
past = cli("cat", "c/thesis.txt", "--at", before)
check(
    "with all nodes up (control)",
    past.returncode == 0,
    f"{past.stdout}{past.stderr}, history_s {floor()['history_s']}",
)
check("the cutter (control)", at().status()["cutter"] == longest, longest)
dev("stop", longest)
time.sleep(10)
dev("start", longest)
time.sleep(5)
past = cli("cat", "c/thesis.txt", "--at", before)
check(
    f"after {longest} was down",
    past.returncode == 0,
    f"{past.stdout}{past.stderr}, history_s {floor()['history_s']}",
)
verdict("the file to stay in history for a day")

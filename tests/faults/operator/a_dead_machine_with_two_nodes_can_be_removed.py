"""Three machines run two nodes each. One machine dies, and no node restarts. The operator drains and removes its
two nodes, as the manual says. Both must go without `--force`, and `plait flush` must go on working. In the control
the dead machine has one node."""

import re
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, refused, run, verdict

COUNT = 5 if "control" in sys.argv else 6
DEAD = [f"arden-{k}" for k in range(4, COUNT)]
dev("up", "--sites", "arden", "--nodes", str(COUNT), "--repair-after", "3s")
file, labels = CLUSTER / "topology.toml", iter(["m0", "m0", "m1", "m1", "m2", "m2"])
text = re.sub(r'machine = "[^"]*"', lambda _: f'machine = "{next(labels)}"', file.read_text())
file.write_text(text.replace("version = 1", "version = 2"))
run("plait", "admin", "apply", CLUSTER, "--wait", check=True)
with at() as session:
    session.put("f", b"x")
time.sleep(2)
kill(*DEAD)
time.sleep(5)
check("the site's token beside the dead machine (control)", not refused(attempt(at().site_token)), "works")

for node in DEAD:
    for verb, *options in (["drain", "--wait", "--timeout", "20"], ["remove", "--yes"]):
        done = run("plait", "admin", verb, CLUSTER, node, *options)
        check(f"{verb} {node}", done.returncode == 0, done.stderr or "done")
token = attempt(lambda: at().site_token(timeout=10))
check("the site's token afterwards", not refused(token), token if refused(token) else "works")

verdict("the nodes of one dead machine to be removed without `--force`")

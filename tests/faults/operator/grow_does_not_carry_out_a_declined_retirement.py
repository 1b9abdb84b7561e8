"""The operator marks Brisk as retired in topology.toml, runs `plait admin apply`, thinks again at the question, and answers "no": "nothing was
changed". Later a machine is added to Arden by the manual's steps: `grow`, start it. Brisk, which has a backlog, must not be retired by that.
Either step may refuse. The control runs `plait admin pull` in between."""

import random
import re
import socket
import subprocess
import sys
import time

from rig import CLUSTER, at, check, run, spawn, up, verdict

up("--rtt", "20", "--mbit", "2", sites="arden,brisk", nodes=2)
file = CLUSTER / "topology.toml"
text = file.read_text().replace('name = "brisk"', 'name = "brisk"\nretired = true')
file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
declined = run("plait", "admin", "apply", CLUSTER, input="no\n")
check("the declined apply (control)", declined.returncode, declined.stdout + declined.stderr)
if "control" in sys.argv:
    run("plait", "admin", "pull", CLUSTER, check=True)

files = {f"results/{k}": random.randbytes(1 << 16) for k in range(200)}
with at("brisk") as s:
    s.put_many(files)
with socket.socket() as probe:
    probe.bind(("127.0.0.2", 0))
    port = probe.getsockname()[1]
grow = run("plait", "grow", CLUSTER, "--site", f"arden=127.0.0.2:{port}")
print("grow exits", grow.returncode, grow.stdout, grow.stderr)
if not grow.returncode:
    spawn(["plait", "node", "--config", CLUSTER / "arden-2/node.toml"], stderr=subprocess.DEVNULL)
time.sleep(10)
s = at()
is_member = [link["site"] for link in s.status()["links"]] == ["brisk"]
lacking = sum(it is None for it in s.get_many(list(files)))
audited = any(
    "retire" in log.read_text() or "topology" in log.read_text()
    for log in CLUSTER.glob("*/data/audit/admin.log")
)
check(
    "Brisk is still a member",
    is_member,
    f"{is_member}; Arden lacks {lacking} of its 200 files; a line in an admin.log: {audited}",
)
verdict("no retirement that the operator has declined")

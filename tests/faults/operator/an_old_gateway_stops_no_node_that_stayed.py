# needs root
"""Brisk's only gateway is stopped, and the operator at Arden, who cannot reach Brisk's other nodes, gives it a new address. Before the
new machine is installed, the old one starts once more and is stopped again. Brisk is only cut off, so its two other nodes must go on
serving. In the control the old machine stays off. Needs root, `ip` and `nft`."""

import re
import sys
import time

from firewall import DIR, admin, at, healthy, put_up_the_firewall, start, up_with_gateways
from rig import attempt, check, now, refused, verdict

nodes = up_with_gateways(nodes_at_brisk=3)
healthy()
with at("brisk") as session:
    session.put("first", b"x")
    session.flush(60)
put_up_the_firewall()
nodes["brisk-0"].kill()
file = DIR / "topology.toml"
text = file.read_text().replace("127.0.2.1:7403", "127.0.2.9:7413").replace(":7403", ":7413")
file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
# The operator's files do not reach the old machine.
own = DIR / "brisk-0" / "topology.toml"
kept = own.read_text()
admin("apply", "--yes", "--force", check=True)
own.write_text(kept)
if "control" not in sys.argv:
    old = start("brisk-0")
    time.sleep(8)
    old.kill()


def work():
    with at("brisk", timeout=5) as session:
        session.put("second", b"x")
        return session.get("first")


deadline = now() + 20
while refused(outcome := attempt(work)) and now() < deadline:
    time.sleep(0.5)
check("a write and a read at Brisk", outcome == b"x", repr(outcome))
verdict("the nodes that stayed to serve")

# needs root
# xfail
"""Brisk's only gateway is stopped, given a new address by an operator who cannot reach Brisk's other nodes, and started there. Brisk must
then flush again. In the control the operator reaches those nodes. Needs root, `ip` and `nft`."""

import re
import sys

from firewall import DIR, admin, at, healthy, put_up_the_firewall, start, up_with_gateways
from rig import attempt, check, refused, verdict

nodes = up_with_gateways(nodes_at_brisk=3)
healthy()
if "control" not in sys.argv:
    put_up_the_firewall()
nodes["brisk-0"].kill()
nodes["brisk-0"].wait()
file, own = DIR / "topology.toml", DIR / "brisk-0" / "node.toml"
text = file.read_text().replace("127.0.2.1:7403", "127.0.2.9:7413").replace(":7403", ":7413")
file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
admin("apply", "--yes", "--force", check=True)
own.write_text(own.read_text().replace(":7403", ":7413"))
start("brisk-0")


def flush():
    with at("brisk", timeout=60) as session:
        session.put("file", b"x")
        session.flush(40)


admin("apply", "--yes", "--force", check=True)
outcome = attempt(flush)
check("a flush at Brisk", not refused(outcome), repr(outcome))
verdict("a flush through the moved gateway")

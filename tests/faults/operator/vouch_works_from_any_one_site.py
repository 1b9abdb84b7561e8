# needs root
"""Two sites with gateways. The firewall lets the operator at Arden reach only the public address of
Brisk's gateway. One machine of Brisk dies, and another restarts, so `plait flush` fails there until the
dead one is removed or the operator vouches. `remove` refuses, and docs/wan.md says that "`plait admin`
works from any one site", so `vouch` must work. The control leaves out the firewall. Needs root, `ip` and
`nft`."""

import sys
import time

from firewall import DIR, admin, at, healthy, put_up_the_firewall, start, up_with_gateways
from rig import attempt, check, refused, run, verdict

nodes = up_with_gateways(nodes_at_brisk=3)
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()
with at("brisk") as session:
    session.put("f", b"flushed")
    session.flush()
for node in ("brisk-2", "brisk-1"):
    nodes[node].kill()
    nodes[node].wait()
start("brisk-1")
run("plait", "--config", DIR / "brisk.toml", "health", "--wait", "30", check=True)

done = admin("vouch", "brisk")
check("vouch", done.returncode == 0, done.stderr or done.stdout)
flushed = attempt(lambda: at("brisk").flush_site(timeout=5))
check("a flush of the site afterwards", not refused(flushed), repr(flushed))
verdict("`vouch` to work from any one site")

# needs root
# also: outbound
"""Two sound sites with gateways. The operator is at Arden, and the firewall lets them reach only the
public address of Brisk's gateway. With `outbound` Brisk is outbound-only too. They retire Arden. Either
that succeeds and Brisk hears of it, or it fails and Arden's jobs can still write. The control leaves out
the firewall. Needs root, `ip` and `nft`."""

import sys
import time

from firewall import admin, at, healthy, make_brisk_outbound_only, put_up_the_firewall, up_with_gateways
from rig import attempt, check, refused, verdict

up_with_gateways(nodes_at_brisk=3)
if "outbound" in sys.argv:
    make_brisk_outbound_only()
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()
with at("arden") as session:
    session.put("f", b"flushed")
    session.flush()

done = admin("retire", "arden", "--yes")
print("retire exits", done.returncode, done.stdout, done.stderr)
time.sleep(2)
if done.returncode == 0:
    check("Brisk's other sites", not (links := at("brisk").status()["links"]), links)
    check("the file at Brisk", (seen := attempt(lambda: at("brisk").get("f"))) == b"flushed", seen)
else:
    put = attempt(lambda: at("arden", timeout=5).put("later", b"x"))
    check("a put at Arden after the command has failed", not refused(put), repr(put))
    for verb in ("apply", "pull") * ("advice" in sys.argv):
        print(verb, admin(verb, input="yes\n").stderr)
verdict("`retire` to retire a site, or to leave it writable")

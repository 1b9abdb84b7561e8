# needs root
"""Brisk is `outbound_only`, so nobody at Arden can dial it, and neither can the operator there. The operator moves Arden's gateway from
arden-0 to arden-1, as before replacing that machine. All nodes stay up, and both public addresses stay open. Either the command refuses,
or the sites go on hearing each other. The control lets the operator reach Brisk. Needs root, `ip` and `nft`."""

import sys
import time

from firewall import admin, at, healthy, make_brisk_outbound_only, put_up_the_firewall, up_with_gateways
from rig import attempt, check, refused, verdict

up_with_gateways(nodes_at_brisk=2)
make_brisk_outbound_only()
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()


def flush(site, timeout):
    s = at(site)
    s.put(site, b"x")
    return attempt(lambda: s.flush(timeout=timeout))


check("a flush before the change (control)", not refused(outcome := flush("arden", 20)), repr(outcome))
change = admin("gateways", "arden", "arden-1=127.0.9.3:7402")
print("gateways exits", change.returncode, change.stdout.strip(), change.stderr.strip())
time.sleep(20)
for site in ("arden", "brisk"):
    check(f"a flush at {site}", not refused(outcome := flush(site, 20)), repr(outcome))
    status = at(site).status()
    print(site, "runs version", status["topology_version"], status["links"])
verdict("the sites to stay in touch after a change of gateways, or the change to be refused")

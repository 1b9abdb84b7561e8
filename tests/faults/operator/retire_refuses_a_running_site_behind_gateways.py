# needs root
"""Two sites with gateways. As the manual intends, the firewall lets Arden, where the operator sits, reach only the public address of
Brisk's gateway. Brisk runs, Arden hears it, and Arden's status shows that it has yet to receive Brisk's backlog. `plait admin retire brisk`
without `--force` must refuse, or Arden must get every acknowledged file. The control leaves out the firewall. Needs root, `ip` and `nft`."""

import random
import sys
import time

from firewall import admin, at, healthy, put_up_the_firewall, up_with_gateways
from rig import attempt, check, verdict

up_with_gateways(nodes_at_brisk=2)
admin("cap", "arden", "brisk", "2", check=True)
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()

files = {f"results/{k}": random.randbytes(1 << 16) for k in range(400)}
with at("brisk") as s:
    s.put_many(files)
time.sleep(2)
link = at("arden").status()["links"][0]
print("Arden's status of Brisk:", link)
check(
    "Arden hears Brisk, and knows of its backlog (control)",
    link["reachable"] and link["lag_bytes"] > 1 << 20,
    link["lag_bytes"],
)

retire = admin("retire", "brisk", "--yes")
print("retire exits", retire.returncode, retire.stdout.strip(), retire.stderr.strip())
if retire.returncode:
    check("retire", True, "refused")
else:
    time.sleep(10)
    s = at("arden", timeout=10)
    got = attempt(lambda: s.get_many(list(files)))
    lost = len(files) if isinstance(got, Exception) else sum(a != b for a, b in zip(got, files.values()))
    check("acknowledged files that no site has after the retirement", not lost, f"{lost} of {len(files)}")
    print("at arden:", {key: s.status()[key] for key in ("caught_up", "missing")})

verdict("`retire` without `--force` to refuse a running site whose backlog the operator's own site can see")

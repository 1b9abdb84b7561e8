# needs root
"""Brisk has two nodes behind a gateway. The operator at Arden adds two more, and runs `apply` before they are installed.

It must refuse, or Brisk must go on serving. The control has no firewall. It needs `ip` and `nft`."""

import sys
import time

from firewall import DIR, admin, at, healthy, put_up_the_firewall, up_with_gateways
from rig import attempt, check, run, verdict

up_with_gateways(nodes_at_brisk=2)
if "control" not in sys.argv:
    put_up_the_firewall()
healthy()
with at("brisk") as session:
    session.put("result", b"done")

run("plait", "grow", DIR, "--site", "brisk=127.0.2.3:7405,127.0.2.4:7406", check=True)
done = admin("apply")
print(done.stdout, done.stderr)
time.sleep(4)
got = attempt(lambda: at("brisk", timeout=10).get("result"))
check(f"a read at Brisk, after apply exits {done.returncode}", got == b"done", repr(got))
verdict("Brisk to keep its majority")

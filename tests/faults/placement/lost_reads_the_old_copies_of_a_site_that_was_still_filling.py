"""Brisk is added to a container that has freed data, and copies it over a slow link. Meanwhile it acknowledges a put. The link fails, and the operator
takes Brisk away again with `--force`. `plait lost` at Brisk must give the file. In the control Brisk has caught up before the link fails."""

import os
import time

from _placed import CONTROL, admin, cli, lost, said, until
from rig import at, check, dev, up, verdict

up("--rtt", "10", "--retention", "1s", "--history", "0", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden")
with at("arden", "genomes") as session:
    for _ in range(2):
        session.put("reads", os.urandom(20 << 20))
time.sleep(8)
assert CONTROL or admin("cap", "arden", "brisk", "2")
assert admin("place", "genomes", "--sites", "arden,brisk", *(["--wait"] if CONTROL else []))
time.sleep(4)
dev("partition", "brisk")
(session := at("brisk", "genomes")).put("result", b"the only copy")
session.abort()
assert admin("place", "genomes", "--sites", "arden", "--force")
dev("heal")

is_kept = until(lambda: lost("brisk").get("result") == b"the only copy", 35)
print("health:", said(cli("brisk", "health")))
check("plait lost at Brisk", is_kept, "has the file" if is_kept else "does not give the file")
verdict("the file")

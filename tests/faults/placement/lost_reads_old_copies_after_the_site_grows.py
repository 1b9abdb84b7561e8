"""Brisk has two nodes, and old copies of a placed container, which alone have an acknowledged file. The operator adds two machines.
All four nodes are up and no disk was lost, so `plait lost` at Brisk must still give the file, in one of many tries. In the control none is added."""

import time

from _placed import CONTROL, admin, cli, force_away, lost, only, said, until
from rig import B, check, dev, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
force_away(FILES)
assert until(lambda: lost("brisk") == FILES), "plait lost does not have the file"
if not CONTROL:
    dev("add", "brisk", "--nodes", "2")
    admin("apply", "--wait", "--timeout", "30s")
time.sleep(5)
admin("vouch", "brisk")

is_kept = until(lambda: any(lost(way, timeout="5") == FILES for way in ("brisk", only(B[0]), only(B[1]))), 35)
print("health:", said(cli("brisk", "health")))
check("plait lost at Brisk", is_kept, "has the file" if is_kept else "fails at every try")
verdict("the file")

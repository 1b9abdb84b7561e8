"""`genomes` has 100 MiB at Arden, its only site, which is down for a moment. The operator adds Brisk, whose two nodes may hold 48 MiB each.
`place` must refuse. In any case Brisk must still take small writes to an ordinary container afterwards. In the control Arden is up."""

import os
import time

from _placed import CONTROL, admin
from rig import CLUSTER, A, B, at, attempt, check, dev, kill, refused, start, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
dev("down")
for node in B[:2]:
    settings = CLUSTER / node / "node.toml"
    settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
dev("up")
assert admin("place", "genomes", "--sites", "arden")
with at("arden", "genomes") as session:
    session.put_many((f"reads/{k}", os.urandom(1 << 20)) for k in range(100))

down = [] if CONTROL else A[:2]
kill(*down)
is_added = admin("place", "genomes", "--sites", "arden,brisk")
start(*down)
check("place", not is_added, "added Brisk" if is_added else "refused")
time.sleep(15)
check(
    "a put to an ordinary container at Brisk",
    not refused(got := attempt(lambda: at("brisk", "open", timeout=5).put("f", bytes(4096)))),
    repr(got),
)
verdict("a refusal")

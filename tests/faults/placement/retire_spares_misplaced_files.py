"""Arden is restored to before a placement, and acknowledges a file that only `plait lost` there has. `retire arden` without `--force` must then
refuse, or leave the file where some site gives it. In the control the file is first copied back into the container, and dismissed."""

import time

from _placed import CONTROL, admin, cli, lost, misplace
from rig import A, at, attempt, check, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", sites="arden,brisk", nodes=2)
misplace(FILES, A[:2])
if CONTROL:
    with at("arden", "genomes") as session:
        session.put_many(lost("arden"))
    assert cli("arden", "lost", "genomes", "--dismiss-all").returncode == 0
print(cli("arden", "health", "--strict", "--wait", "20").stdout)

admin("retire", "arden", "--yes")
time.sleep(5)
got = attempt(lambda: at("brisk", "genomes", timeout=5).get("result"))
is_kept = got == FILES["result"] or any(lost(site) == FILES for site in ("arden", "brisk"))
check(
    "the acknowledged file", is_kept, "kept" if is_kept else f"in no site's plait lost, and at Brisk {got!r}"
)
verdict("a refusal, or the file at some site")

"""Brisk is cut off, acknowledges a file in a placed container, and is taken away with `--force`. Its old copies alone have the file.
The link heals. `retire brisk` without `--force` must then refuse, or leave the file where some site gives it.
In the control Brisk is still one of the container's sites when it is retired."""

import time

from _placed import CONTROL, admin, force_away, lost, until
from rig import at, attempt, check, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
if CONTROL:
    with at("brisk", "genomes") as session:
        session.put_many(FILES)
else:
    force_away(FILES)
    assert until(lambda: lost("brisk") == FILES), "plait lost does not have the file"

admin("retire", "brisk", "--yes")
time.sleep(5)
got = attempt(lambda: at("arden", "genomes", timeout=5).get("result"))
is_kept = got == FILES["result"] or any(lost(site) == FILES for site in ("arden", "brisk"))
check(
    "the acknowledged file", is_kept, "kept" if is_kept else f"in no site's plait lost, and at Arden {got!r}"
)
verdict("a refusal, or the file at some site")

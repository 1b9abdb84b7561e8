"""Brisk acknowledges a large file in a placed container, and a second job there reads it and writes a marker. Arden gets the marker and a part
of the file before the link fails. Brisk is taken away with `--force`, and its old copies have the file.
Arden now lists a range of Brisk's lane as missing, and the operator gives that up with `declare-lost --let-in`,
without `--force`. The command may refuse. `plait lost` at Brisk must still have the file. In the control the lane is only ended."""

import json
import os
import time

from _placed import CONTROL, admin, cli, force_away, lost, only, until
from rig import B, at, check, up, verdict

LARGE = os.urandom(8 << 20)
status = lambda: json.loads(cli("arden", "status", "--json").stdout)
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk") and admin("cap", "arden", "brisk", "1")
with at(only(B[0]), "genomes") as session:
    session.put("large", LARGE)
with at(only(B[1]), "genomes") as session:
    assert session.exists("large")
    session.put("done", b"done")
assert until(lambda: status()["held_back"]), "the marker has not reached Arden"
force_away({})
FILES = {"large": LARGE, "done": b"done"}
assert until(lambda: lost("brisk") == FILES), "plait lost does not have the files"

lanes = {gap["lane"] for gap in until(lambda: status()["missing"], 40)}
assert lanes, "Arden lists nothing as missing"
for lane in lanes:
    admin("declare-lost", lane, "--yes", *([] if CONTROL else ["--let-in"]))
time.sleep(8)
kept = lost("brisk")
check("plait lost at Brisk", kept == FILES, {path: len(data) for path, data in kept.items()})
verdict("both files")

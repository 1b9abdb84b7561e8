# also: snapshot
"""Brisk is cut off, acknowledges the delete of a flushed file in a placed container, and is taken away with `--force`.
The delete must show at Arden, or `plait lost` at Brisk list it. With `snapshot`, Brisk puts a file, takes a snapshot and
deletes the file: then its bytes must be in that snapshot at some site, or in `plait lost`.
In the control Brisk is not cut off until it has flushed."""

import json
import sys

from _placed import CONTROL, admin, cli, lost, until
from rig import B, at, attempt, check, dev, kill, start, up, verdict

DATA = b"only in the snapshot"
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
with at("brisk", "genomes") as session:
    session.put("withdrawn", b"to be deleted")
    session.flush()
    if not CONTROL:
        dev("partition", "brisk")
    session.delete("withdrawn")
    session.put("result", DATA)
    session.create_snapshot("freeze")
    session.delete("result")
    if CONTROL:
        session.flush()
        dev("partition", "brisk")
    session.put("last", b"x")
kill(*B[:2])
assert admin("place", "genomes", "--sites", "arden", "--force")
dev("heal")
start(*B[:2])
assert until(lambda: "last" in lost("brisk"), 60), "plait lost does not read the old copies"

if "snapshot" in sys.argv:
    found = [attempt(lambda: at(site, "genomes@freeze").get("result")) for site in ("arden", "brisk")]
    found += lost("brisk").values()
    check("the snapshot's file", DATA in found, found)
else:
    listing = cli("brisk", "lost", "genomes", "--json", check=True).stdout
    paths = [json.loads(line)["path"] for line in listing.splitlines()]
    exists = at("arden", "genomes").exists("withdrawn")
    check("the delete", not exists or "withdrawn" in paths, f"the file exists: {exists}, listed: {paths}")
if not CONTROL:
    entries = lambda: map(
        json.loads, cli("brisk", "lost", "genomes", "--json", check=True).stdout.splitlines()
    )
    left = {it["id"]: (it["path"], it["form"]) for it in entries()}
    check("the snapshot", ("freeze", "snapshot") in left.values(), left)
    for id in list(left):
        cli("brisk", "lost", "genomes", "--dismiss", id, check=True)
        dismissed, listed = left.pop(id), [it["id"] for it in entries()]
        check(f"dismissing {dismissed} takes only that away", listed == list(left), listed)
verdict("that each acknowledged change shows or is listed")

"""Brisk is taken away from a container with `--force` in a partition, is added again, and is later forced away once more. Each time it has
acknowledged a file that no other site has. `plait lost` at Brisk must have both, since `--delete-old-copies` deletes both.
A command may refuse instead. In the control the first old copies are saved and deleted before Brisk is added again."""

from _placed import CONTROL, admin, force_away, lost, until
from rig import check, up, verdict

FIRST, SECOND = {"first": b"from the first partition"}, {"second": b"from the second partition"}
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
force_away(FIRST)
assert until(lambda: lost("brisk") == FIRST), "plait lost does not have the first file"
add = lambda: admin("place", "genomes", "--sites", "arden,brisk", "--wait")
if CONTROL or not add():
    assert admin("place", "genomes", "--sites", "arden", "--delete-old-copies", "brisk", "--yes") and add()
force_away(SECOND)

until(lambda: "second" in lost("brisk"), 15)
listed = lost("brisk")
check("plait lost at Brisk", listed.get("second") == SECOND["second"], listed)
verdict("the file of the second partition")

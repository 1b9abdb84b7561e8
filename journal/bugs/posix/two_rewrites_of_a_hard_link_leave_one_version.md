# Two rewrites of a hard link mix their bytes

**Found by** an independent test of [an earlier fix](rewriting_a_hard_link_spares_another_sites_new_file.md).

**How it shows.** Two mounts open a linked file with `O_TRUNC` at about the same moment. Both succeed, and the file has bytes of each. A rewrite of a linked file also loses to
another site's earlier delete or put that it had not seen, with no error; `plait lost` lists it.

**Cause.** That fix made `O_TRUNC` on a linked file a truncation through the open file. Both writers then name the same beginning, so neither voids the other.

**Fix.** A [rewrite through the open file](../../hard-links.md#rewrites), by which the later writer voids the other's writes. It still loses to a delete or put of the name.

**Test.** The case of this name, and `test_rewrites_by_several_mounts_at_once_leave_one_version`.

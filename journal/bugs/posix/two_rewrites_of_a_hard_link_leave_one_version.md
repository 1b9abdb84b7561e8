# Two rewrites of a hard link mix their bytes

**Found by** an independent test of [an earlier fix](rewriting_a_hard_link_spares_another_sites_new_file.md). It is open.

**How it shows.** Two mounts open a linked file with `O_TRUNC` at about the same moment. Both succeed, and the file has bytes of each. A rewrite of a linked file also loses to
another site's earlier delete or put that it had not seen, with no error; `plait lost` lists it.

**Cause.** That fix made `O_TRUNC` on a linked file a truncation through the open file. Both writers then name the same beginning, so neither voids the other.

**To try.** A rewrite that names its file, and is void in any other. That takes a new record.

**Test.** The case of this name, which is marked as expected to fail.

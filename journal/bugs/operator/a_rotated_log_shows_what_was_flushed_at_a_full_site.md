# After a site's loss, the flushed part of a rotated log was in no file

**Found by** an independent test of the operator's tools.

**How it showed.** A full site had the records of an append, a rotation and a new log, but not the append's bytes. After `declare-lost`, only `plait lost` had the flushed part of the old log.

**Cause.** [Three files want two paths](a_rotated_log_keeps_what_was_flushed.md). The rename is void, and cannot be undone.

**Fix.** The third file gets a path of its own. After it has declared a published range lost, the command writes a *salvaged file* for each put that has lost some of its bytes, unless that is a rename whose file is back
at an earlier path. The new put names the stored blocks, and a full site takes it from an administrator as it takes a delete.

**Rejected on paper.** A snapshot of the last whole cut: the floor has long passed that. Having the index make the name, as for a late file: no replica could answer between a declaration and a pass over all its rows.

**Cost.** The command reads the index of each container, twice if it finds a rename. Each 4,096 pieces of a salvaged file take a pass over all of them. A partly lost upload gets such a file too, since a copy's put looks the same.

**What is left.** Only `plait lost` has the later parts of a file of over a million pieces.

**Test.** The case of this name.

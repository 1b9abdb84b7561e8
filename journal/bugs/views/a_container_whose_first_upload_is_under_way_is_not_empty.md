# A container listed as empty during its first large put

**Found by.** An independent test that followed a lead.

**How it showed.** `plait cp -r --delete` from it emptied a local folder.

**Cause.** An upload leaves a hint in the index, for `place`. Readers used the same query.

**Fix.** [Readers count only records](a_held_back_container_is_not_empty.md), and `place` keeps its query.

**Cost.** None.

**Test.** The case of this name.

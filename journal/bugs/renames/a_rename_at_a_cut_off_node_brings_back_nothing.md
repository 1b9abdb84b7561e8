# A rename from a stale view put an old draft over a newer file

**Found by.** An independent test of renames.

**How it showed.** A file that had been moved away ten seconds earlier was renamed again, over its corrected version.

**Cause.** A node without its peers gave the layout from its last cut. The session then moved, and committed that plan at the
present time.

**Fix.** [A node that cannot know, does not answer](../views/a_polling_reader_leaves_a_node_that_is_cut_off.md).

**Test.** `tests/faults/renames/a_rename_at_a_cut_off_node_brings_back_nothing.py`.

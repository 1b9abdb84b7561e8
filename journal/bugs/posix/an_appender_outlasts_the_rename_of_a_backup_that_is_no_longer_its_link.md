# The rename of an unrelated file failed the writer of a hard link

**Found by.** An independent test of the fixes for the mount.

**How it showed.** Another mount deleted a linked backup of an open log, and later renamed a plain copy with that name. The job
got `ESTALE`.

**Cause.** Asked about [a name that the file had lost](a_write_that_a_renamed_name_of_a_hard_link_lacks_is_refused.md), the index
counted every later rename from that path.

**Fix.** It passes over those of files that began later.

**Test.** The case of this name.

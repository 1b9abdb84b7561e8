# A log that a rename left behind shares the renamed file's lock

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md). It came with them.

**How it showed.** A rotation missed another site's append, which stayed at the old path. A lock on that file blocked the rotated one.

**Cause.** The append is older than the last write that the rename took, so it may pass for the rotated file's beginning.

**Fix.** None. The file that stayed could take another identity once the rename shows. A holder that locked it before that would then be
missed after the next rename, and two holders are worse than a wait.

**Test.** The case of this name, which is expected to fail.

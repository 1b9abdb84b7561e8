# A log that a rename left behind shares the renamed file's lock

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md). It came with them.

**How it showed.** A rotation missed another site's append, which stayed at the old path. A lock on that file blocked the rotated one.

**Cause.** The append is older than the last write that the rename took, so it may pass for the rotated file's beginning.

**Earlier attempts.** A trail of its own for the file that stayed was built, as if it had been renamed to its own path. This case passed, and an earlier holder's lock
still covers that trail. But a third site that had not seen the rotation then renamed the locked file, with another trail, and a second lock was granted.
Two holders are worse than a wait. `a_lock_on_a_log_that_a_rename_left_behind_follows_a_concurrent_rename` now shows that.

Further roots do not help: they add conflicts, and this needs one fewer. Two more ideas were thought through and not built. The file that stayed knows the last
write that the rename took, and could exempt files whose stretch ends there. But a concurrent rename that saw both appends has the same end, and takes the locked
file along. A rename could carry a filter of the sessions whose writes it took. That parts the two only if the late appender had never written to the log before.

**Fix.** The exemption names the rename itself, and not where its stretch ends. The index knows a rename's key at both paths. A renamed file carries a hash of
its first rename's key, and a file that stayed carries that of the rename which left it. The two do not meet if those are equal. A concurrent rename has another
key, so it still meets the holder. One hash serves one rename: docs/locks.md lists what still shares a lock.

**Test.** The case of this name.

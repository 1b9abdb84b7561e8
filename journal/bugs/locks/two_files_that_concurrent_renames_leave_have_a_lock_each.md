# The two files that concurrent renames leave shared a lock

**Found by.** An independent test of the fixes.

**How it showed.** A lock on one blocked the other, also once their bytes differed.

**Cause.** Since [locks follow renames](a_lock_follows_a_rename.md), both puts carried the same identity.

**Fix.** [An identity](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md) counts its renames, and keeps 16 bits of a chained hash for
each of the last four. Two locks conflict unless their trails differ at a step that both have. So a lock from before the renames covers both
files, and they have one each. The comparison errs only towards a conflict: once in 65,536, and when one file is four renames ahead of the
other. A link's renames leave no trail, or they would part it from the other names.

**Test.** The case of this name, and the tests in `crates/model/src/origin.rs`.

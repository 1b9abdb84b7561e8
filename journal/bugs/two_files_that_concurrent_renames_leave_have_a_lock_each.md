# The two files that concurrent renames leave share a lock

**Found by.** An independent test of the fixes.

**How it showed.** A lock on one blocks the other, also once their bytes differ.

**Cause.** Since [locks follow renames](a_lock_follows_a_rename_in_another_mount.md), both puts carry the same identity.

**Fix.** None yet. That fix stays, since the bug that it ended gave a lock two holders.

**Test.** The case of this name, which is expected to fail.

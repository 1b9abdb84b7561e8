# A restored folder's private parent came back open to all, after a job had written there

**Found by.** An independent test of the clients, used together.

**How it showed.** A restore brings back the directories above its path, with their modes. A directory of mode 700 was deleted, a running job appended to its log there, and one of its folders was restored. The directory then had 755, so all could read the restored files. The restore said nothing. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `make_parents` in crates/transfer/src/restore.rs takes a parent for lost only if nothing has its path. One that exists only through a new file is passed over, though `admits` restores such a directory within the tree.

**Fix.** Open. Not tried. Restore the private directory itself, or set its mode first.

**Test.** The case of this name.

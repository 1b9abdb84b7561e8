# A lock had two holders for good after a late record at its path

**Found by.** An independent test of the fixes.

**How it showed.** A rename, put or delete arrived late at a locked file's path. Another mount then renamed the file and locked
it, 7 s later.

**Cause.** That changes where the file began, and so its identity. Only a mount that had begun the file looked for that.

**Fix.** At first every holder looked, every 2 s. Now [the rename carries the holder's
key](a_lock_follows_a_rename_just_after_a_late_one.md).

**Test.** The case of this name, and `a_lock_follows_a_rewritten_file_after_a_late_delete`.

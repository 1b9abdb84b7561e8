# `chmod` went to a file that had been replaced

**Found by.** an independent test of the mount.

**How it showed.** `chmod 600` succeeded without effect, just after another mount had renamed a file over one that was open here.

**Cause.** The look-up gave the old inode from the cache, and a change to an inode that is open for writing does not ask.

**Fix.** [Every look-up asks](a_script_that_was_just_closed_runs_in_another_mount.md), so a name leads to the file that has it.

**Test.** The case of this name.

# `rmdir` deleted a file

**Found by.** an independent test of the mount.

**How it showed.** One mount moved a directory aside and wrote a file under its name. Another's `rmdir` deleted that file in one
round of five.

**Cause.** `rmdir` checked the kind before it caught up, and afterwards only that the listing was empty, as a file's is.

**Fix.** It [holds the name's lock](only_one_mount_removes_a_file.md), so no mount moves or removes the directory meanwhile, and
it checks the kind last. The record is still a delete by path: against a concurrent `put` from Python, or another site's write,
the later one wins.

**Test.** The case of this name.

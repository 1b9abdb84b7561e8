# `cp -r --delete` failed in a read-only directory that it had made

**Found by.** An independent test of the fixes.

**How it showed.** Without root's rights, it failed with `EACCES` at a file that the source lacked, and copied nothing.

**Cause.** It deleted before the download [opens such
directories](a_download_can_be_repeated_over_its_own_read_only_directory.md).

**Fix.** The deletes open a directory by the same rule, or if it is itself to be deleted, and then give it its mode back. One that the
user has closed while its source is open still fails, and so does one that its owner may not list.

**Test.** The case of this name.

# `cp -r --delete` fails in a read-only directory that it has made

**Found by.** An independent test of the fixes.

**How it showed.** Without root's rights, it failed with `EACCES` at a file that the source lacked, and copied nothing.

**Cause.** It deletes before the download [opens such
directories](a_download_can_be_repeated_over_its_own_read_only_directory.md).

**Fix.** None yet. Left to try: open and close them around the deletes too.

**Test.** The case of this name, which is expected to fail.

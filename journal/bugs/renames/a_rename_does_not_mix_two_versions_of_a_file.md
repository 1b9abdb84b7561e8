# A rename mixed two versions of a file

**Found by.** an independent test of renames.

**How it showed.** A job truncated, rewrote and closed a file while its directory was renamed. In 10 of 10 rounds the renamed file
had new bytes before the tail of an older version.

**Cause.** The renamer repeated the writes that it had missed on the new file, but not the truncation before them. A late file has
no trace of that.

**Fix.** It [repeats nothing](a_closed_write_goes_to_the_new_name.md). Repeating only the appends was tried first, and left confirmed writes
at an offset in late files.

**Test.** The case of this name.

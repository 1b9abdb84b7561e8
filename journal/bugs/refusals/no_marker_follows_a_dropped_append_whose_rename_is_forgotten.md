# A marker follows a dropped append once the site has forgotten its file's rename

**Found by** a reading of the earlier fix.

**How it showed.** Only by reading: an append passes a quota, another session renames the log, and the next change comes after the retention window.

**Cause.** The mount took a missing file for removed unless the site knew of a rename.

**Fix.** If no program has had the error and the site may have forgotten, the file counts as renamed.

**Cost.** A mount's next change fails once, also if the file was really removed.

**Test.** None. With a window of 2 s, 0.12.0 still refused the marker after 45 s and after 80 s, so the fault was not reproduced.

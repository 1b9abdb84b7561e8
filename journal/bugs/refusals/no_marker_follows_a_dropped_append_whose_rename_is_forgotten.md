# A marker follows a dropped append once the site has forgotten its file's rename

**Found by** a reading of the earlier fix.

**How it showed.** An append passed a quota, another session renamed the log, and `touch done` succeeded after the retention window.

**Cause.** The mount took a missing file for removed unless the site knew of a rename.

**Fix.** If no program has had the error and the site may have forgotten, the file counts as renamed.

**Cost.** A mount's next change fails once, also if the file was really removed.

**Test.** `tests/faults/refusals/no_marker_follows_a_dropped_append_whose_rename_is_forgotten.py`.

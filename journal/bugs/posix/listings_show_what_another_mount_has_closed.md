# A listing missed a file that another mount had just closed

**Found by.** a review of the manual, which stated it as a limit.

**How it showed.** `ls` and `stat` in one mount could lack what a call in another had finished.

**Cause.** Close-to-open went by a file's name, and no panel knew the names in a directory.

**Fix.** A mount announces each name that comes or goes under a key of its directory too, and a listing asks there. That costs a
round trip for each listing, and up to one for each change of a name. All mounts that create files in one directory tell one
panel. For `stat`: [Every look-up asks](a_script_that_was_just_closed_runs_in_another_mount.md). A `stat` of a directory asks
under its key too, for the mtime.

**Test.** `test_listings_and_stat_show_what_another_mount_has_just_done` in `tests/test_mount_waiting.py`.

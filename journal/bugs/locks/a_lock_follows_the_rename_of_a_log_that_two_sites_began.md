# A lock had two holders after the rename of a log that two sites began

**Found by.** An independent test of the fixes.

**How it showed.** An earlier append from another site arrived over 2 s after the lock was taken. After a rename, a second lock
was granted. So it was in the first 2 s after two mounts had created a file at once.

**Cause.** A file's identity was a hash of its first write, and views differ in which that is.

**Fix.** The key is a hash of the first path alone, and each span of a lock says which of that path's files it is for. A holder at that
path names the time that it takes for the beginning. A rename stores the times of the first and the last operation that it takes,
and every view's beginning lies between them. The panel compares those, so nothing depends on when the holder looks.

A renamed file's record grows by 64 bytes, and a span by 28 at most. Files that began at one path share a panel and a list of spans, whose
limit is now 4,096. A file that a rename has left behind shares its lock with the renamed one if their times overlap. To part those, a
holder would have to know of the rename, and one that did not could then be missed.

To have the holder keep looking would leave a window after each late append. To store an identity at the first lock needs the right
to write, and another site's rename may lack it.

**Left open.** A rename to the path that sorts before the holder's creation gives the file another first path. The holder looks for that
after 50 ms, 0.3 s and then every 2 s, and at its own renames. Someone else's rename in between is not followed.

**Test.** The case of this name, `test_a_lock_follows_a_file_that_another_site_had_renamed_to_its_path` in `tests/test_late_files.py`, and `test_the_later_creators_lock_follows_another_mounts_rename_at_once` in `tests/test_locks.py`.

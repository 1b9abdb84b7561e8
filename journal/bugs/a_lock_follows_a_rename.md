# A lock does not follow a rename

**Found by** a review of the manual, which states it as a limit.

**How it showed.** One mount locked a file and renamed it. Another mount then got an exclusive lock on it under the new name.

**Cause.** A lock's key is its file's path.

**Fix.** None yet.

**Test.** `test_a_lock_follows_a_rename` in `tests/test_known_issues.py`, expected to fail.

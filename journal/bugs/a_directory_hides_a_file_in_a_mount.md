# A directory hides a file with its path

**Found by.** a review of the manual, which states it as a limit.

**How it showed.** A mount shows no file `a` while there are files below `a/`.

**Cause.** Writers that do not see each other can make both, and a POSIX name has one kind.

**Fix.** None yet, and none was built. To fail the parent's listing would also stop `rm -r`, by which the file comes back. To show
it under another name would invent a path that no other interface has.

**Test.** One in `tests/test_mount_calls.py` is expected to fail.

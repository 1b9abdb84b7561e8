# Hard links are one file only in the mount that made them

**Found by.** a review of the manual, which states it as a limit.

**How it showed.** A write through one name, from anywhere else, leaves the other as it was.

**Cause.** The site stores a link as a copy, since each path belongs to a shard of its own.

**Fix.** None yet, and none was built. It takes a file's identity apart from its path, in the index's format. To refuse `link`
would break programs that publish or lock by it.

**Test.** One in `tests/test_mount_calls.py` is expected to fail.

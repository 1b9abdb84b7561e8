# An append through AIO overwrote another site's line

**Found by.** a review of the mount, and then an independent test of the mount.

**How it showed.** After a partition the file lacked a line that the other site had published.

**Cause.** FUSE sends `RWF_APPEND` as a write at the kernel's size, and the flag of `io_submit` is not among the call's arguments.

**Fix.** The mount reads the requests from the caller's memory, and finds the write among them by its place and bytes. If the same
bytes are both appended and written there, it fails with `EOPNOTSUPP`. For `io_uring`, and programs that the mount may not trace,
there is no fix: [an append and a plain write arrive as the same request](../../mount-pages.md#rwf_append), and to refuse both would
refuse every write at a file's end.

**Test.** The case of this name, and a mixed batch in `tests/test_mount_calls.py`.
One with `io_uring` in `tests/test_mount_pages.py` is expected to fail.

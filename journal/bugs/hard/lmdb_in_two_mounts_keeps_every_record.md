# LMDB is not safe in two mounts

**No fix is known.**

**How it shows.** Two writers of one database in two mounts hang, crash or damage it. One mount is safe.

**Cause.** LMDB keeps its mutex in a shared mapping of `lock.mdb`. It takes that with an atomic instruction on a page, which no kernel tells a file system of, and two mounts have a page each.

| Attempt at a fix or a refusal, by reasoning | Why it fails |
| --- | --- |
| Give a page to one mount at a time | A waiter sleeps on a futex of its own kernel, which the other mount's unlock never wakes. |
| Refuse a second mount's writable mapping | FUSE sends nothing at `mmap`. The first request is a read of pages, whose error is `SIGBUS`. It would also stop programs that fill one array from several machines. |
| Make a shared `fcntl` lock exclusive among mounts once its holder has changed the file through a mapping | LMDB's second opener would wait for the first to close. But so would the readers of any program that writes through a mapping and then downgrades its lock. And two openers that both waited get the shared lock before either has changed a page. |
| Refuse by the name `lock.mdb` | The name is the program's choice with `MDB_NOSUBDIR`, and SQLite's WAL mode and others have the same need. |

**Test.** The test of this name in `tests/test_known_mount_issues.py`, expected to fail: both writers are inside a transaction at once. The manual says to use such a database from one mount.

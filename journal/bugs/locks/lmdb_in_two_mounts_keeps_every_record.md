# LMDB, and SQLite in WAL mode, are damaged in two mounts

**Found by** an independent test of the mount.

**How it showed.** Writers in two mounts of one site were inside a transaction at once, with no error.

**Cause.** Both keep their state in a shared mapping. No kernel tells a file system of an atomic instruction on a page, and two mounts have a page each.

**Fix.** Two mounts still cannot share such a database, so the second is refused. Both programs hold a shared lock on one byte of that file while they use it: LMDB on byte 0, and SQLite on byte 128 of `*-shm`. After granting such a lock, the mount asks whether another mount has it too. If so, and for byte 0 if the file starts with LMDB's magic number, it gives the lock back and fails with `EBUSY`.

| Turned down | Why |
| --- | --- |
| Refuse a second writable mapping | FUSE sends nothing at `mmap`, and programs fill one array from several machines. |
| Refuse the `open` by name | LMDB's name is the program's choice, and SQLite would open the file again for reading. |

**Cost.** Readers of one LMDB in several mounts must open it without its lock. Such a lock takes another round trip.

**Test.** `tests/test_mount_databases.py`.

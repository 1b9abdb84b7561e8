# A read through `filecache::` made a writer save the old bytes

**Found by.** An independent test of fsspec's caches.

**How it showed.** A program replaced a file through `filecache::` in a transaction, and read that name before the end. The commit returned, and the site had the old bytes.
Nothing warned, though a write that returns is published. The same happened outside a transaction, if the read came while the file was open.
It failed in 3 of 3 runs, and in none of 3 without the read. 0.12.0 saves the transaction's file, and loses the open one too.

**Cause.** The writer's local file has the name of the cache's copy. `filecache::` has no entry for that yet, so the read downloads the old file over it. The upload then goes by that name.
Transactions met this once they began to hold their files back.

**Fix.** A read first moves an unsaved writer's local file aside.

**Test.** `tests/faults/saving/a_read_through_filecache_spares_an_unsaved_file.py`.

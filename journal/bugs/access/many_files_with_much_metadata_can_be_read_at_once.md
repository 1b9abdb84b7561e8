# Bulk reads of files with much metadata time out

**Found by** an independent test of limits.

**How it showed.** On a healthy site, `get_many` and `stat_many` of 256 files, each with nearly 1 MiB of metadata, always failed after 30 s. The error wrongly said that no index replica was ready. Reading the files one at a time worked.

**Cause.** `Asker::ask` sends 256 look-ups together, and `query::answer` does not limit the size of their answer. It exceeds the 64 MiB that a message may have, so `send_all` discards it.

**Fix.** A replica ends its answer once that has 4 MiB of metadata, and the home node asks for the rest. A read of several paths stops at the same sum, and tells its session how many would fit. The session then asks in pages of that size, at one view.

**Test.** `tests/faults/access/many_files_with_much_metadata_can_be_read_at_once.py`.

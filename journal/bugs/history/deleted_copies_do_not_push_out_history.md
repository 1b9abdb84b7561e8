# Deleted copies of a file ended history on nearly empty disks

**Found by.** An independent test of history.

**How it showed.** After 1,000 copies of 32 MiB were made and deleted, `history_bytes` was 44 GB and a file deleted a minute before was gone.

**Cause.** Shards counted a block once for each dead record, even if a live file needed it.

**Fix.** Each holder counts the bytes that it would really free. See [giving way](../../history.md#giving-way).

**Cost.** A region is listed once more when its files pass into history.

**Test.** tests/faults/history/deleted_copies_do_not_push_out_history.py

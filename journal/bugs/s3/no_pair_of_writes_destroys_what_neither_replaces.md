# A mount's `mkdir` and `rmdir` destroyed a file that they had not seen

**Found by.** An independent test of every pair of writing calls.

**How it showed.** In a partition, `mkdir` replaced the file of each of 15 kinds of call, and `rmdir` deleted a file that had taken the directory's place. A plain put of the same moment went likewise.

**Cause.** They were stored as a put and a delete by path.

**Fix.** Each record [spares what its writer had not seen](../../looks-under-claims.md#records-that-spare-the-unseen).

**Cost.** `rmdir` makes one more read.

**Test.** `tests/faults/s3/no_pair_of_writes_destroys_what_neither_replaces.py`.

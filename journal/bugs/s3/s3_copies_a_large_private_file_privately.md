# S3's copy of a large private file was open to all

**Found by.** An independent test of the clients, used together.

**How it showed.** boto3's `copy` of a file of 9 MiB and mode 600 gave mode 644.

**Cause.** From 8 MiB clients copy in parts, and only `CopyObject` narrowed the mode.

**Fix.** A copied part keeps its source's mode beside its digests, and the completion narrows the object's by each.

**Cost.** None.

**Test.** `tests/faults/s3/s3_copies_a_large_private_file_privately.py`.

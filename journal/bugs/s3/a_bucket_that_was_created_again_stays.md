# A bucket vanished after `CreateBucket`

**Found by.** An independent test of the S3 endpoint.

**How it showed.** It went with the last file that Python had put there.

**Cause.** The tombstone of an earlier delete stayed, since that file made the bucket exist.

**Fix.** `CreateBucket` always removes a tombstone.

**Cost.** None.

**Test.** `tests/faults/s3/a_bucket_that_was_created_again_stays.py`.

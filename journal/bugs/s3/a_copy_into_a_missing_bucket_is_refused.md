# `CopyObject` made a missing bucket

**Found by.** An independent test of the S3 endpoint.

**How it showed.** A slip in the target's name sent a placed bucket's object to every site.

**Cause.** The bytes were staged before the bucket was looked for, and a staged block makes a container.

**Fix.** A copy looks for the bucket before it stages.

**Cost.** None.

**Test.** `tests/faults/s3/a_copy_into_a_missing_bucket_is_refused.py`.

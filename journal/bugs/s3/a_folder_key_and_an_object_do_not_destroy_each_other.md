# The keys `a` and `a/` destroyed each other

**Found by.** An independent test of the S3 endpoint.

**How it showed.** Both calls succeeded and the confirmed object was gone, in 3 to 19 rounds of 100.

**Cause.** The record's kind was checked before the lock, which both shared.

**Fix.** A folder's key has the name alone, and every write looks [under its claim](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/s3/a_folder_key_and_an_object_do_not_destroy_each_other.py`.

# `O_EXCL` emptied an object that S3 confirmed

**Found by.** An independent test of the S3 endpoint.

**How it showed.** Both succeeded in 183 to 254 rounds of 300, and likewise for `mkdir` and `create`.

**Cause.** A plain put shared the tree lock of its key. Creators take the lock of the name, so the two never met.

**Fix.** A put [shares the name's own lock](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/s3/an_exclusive_create_does_not_empty_an_s3_object.py`.

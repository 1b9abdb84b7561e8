# A copy onto itself brought old bytes back

**Found by.** An independent test of the S3 endpoint.

**How it showed.** It undid a confirmed put in 57 to 67 rounds of 150, also with a condition on its source.

**Cause.** The source was read before any lock.

**Fix.** Such a copy has the key alone, and reads its source [under its claim](../../looks-under-claims.md).

**Cost.** Puts of that key wait for it.

**Test.** `tests/faults/s3/a_copy_onto_itself_does_not_undo_a_put.py`.

# A put undid a `chmod`

**Found by.** An independent test of the S3 endpoint.

**How it showed.** Just after a mount's `fchmod` to 600, a put left mode 644 in 17 to 34 rounds of 150.

**Cause.** The put copied the mode from a look before its lock.

**Fix.** It looks [under its claim](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/s3/a_put_keeps_a_mode_that_was_just_set.py`.

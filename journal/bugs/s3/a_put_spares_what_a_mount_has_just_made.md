# A put replaced what a mount had just made, of the other kind

**Found by.** An independent test of the S3 endpoint.

**How it showed.** A put of `a/` made a synced and closed file a directory. `If-None-Match` won after `mkdir` had.

**Cause.** The kind was checked by a look at what was published before the lock.

**Fix.** It looks [under its claim](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/s3/a_put_spares_what_a_mount_has_just_made.py`.

# A conditional delete destroyed another site's put

**Found by.** An independent test of the S3 endpoint.

**How it showed.** Two sites both won one `If-Match`. The new object was gone, and no conflict was listed.

**Cause.** The delete was stored by path, with nothing of its condition.

**Fix.** It [spares what its writer had not seen](../../looks-under-claims.md#records-that-spare-the-unseen), so the new object stays.

**Cost.** It waits for a second seal, as a rename does.

**Test.** `tests/faults/s3/a_conditional_delete_that_also_won_is_listed_as_a_conflict.py`.

# A folder's key at a cut-off site destroyed a flushed object

**Found by.** An independent test of the S3 endpoint.

**How it showed.** After the partition, a put or a delete of `a/` had removed the other site's `a`.

**Cause.** They were stored as a put and a delete by path.

**Fix.** Each record [spares what its writer had not seen](../../looks-under-claims.md#records-that-spare-the-unseen).

**Cost.** A new kind of record.

**Test.** `tests/faults/s3/a_folder_key_spares_another_sites_flushed_object.py`.

# A cut-off site aborted another site's busy upload

**Found by.** An independent test of the S3 endpoint.

**How it showed.** An upload that got a part every second gave `NoSuchUpload` once the partition ended.

**Cause.** Every site judged every upload by the parts that it could see.

**Fix.** An upload and each part name their site. Only the site of the last one aborts it, and looks again under the upload's claim.

**Cost.** An upload of a site that is gone, or from before 0.13.0, stays until a client aborts it.

**Test.** `tests/faults/s3/a_busy_upload_outlasts_a_partition.py`.

# The key of a link to a folder outlasted its delete

**Found by.** An independent test of the S3 endpoint.

**How it showed.** `latest/` was still listed after `DeleteObject` had succeeded.

**Cause.** The delete judged by the link's own record, and reads by its target.

**Fix.** It judges as a read does, and removes the link.

**Cost.** None.

**Test.** `tests/faults/s3/a_deleted_key_of_a_link_to_a_folder_is_gone.py`.

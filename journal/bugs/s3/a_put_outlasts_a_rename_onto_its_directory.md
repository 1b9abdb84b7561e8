# A directory's rename replaced an object that S3 had confirmed

**Found by.** An independent test of the S3 endpoint.

**How it showed.** A put into a directory, while another was renamed onto that, was replaced in 43 rounds of 100. `plait lost` had the objects.

**Cause.** A put held none of the directories above its key.

**Fix.** It takes an ordinary [claim](../../looks-under-claims.md), which does.

**Cost.** If an endpoint dies during a write, renames of those directories wait for 10 s.

**Test.** `tests/faults/s3/a_put_outlasts_a_rename_onto_its_directory.py`.

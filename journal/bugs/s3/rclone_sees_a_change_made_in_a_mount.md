# rclone missed a change that a mount had made

**Found by.** An independent test of the S3 endpoint.

**How it showed.** `rclone sync` kept the old bytes, and a new download failed as corrupted.

**Cause.** rclone keeps a file's mtime and MD5 in its metadata, which outlasted the bytes.

**Fix.** Once the bytes are not those that S3 put, the endpoint gives the file's own mtime there, and leaves out rclone's and s3cmd's checksums.

**Cost.** S3 shows another value for a numeric `mtime` that Python has stored.

**Test.** `tests/faults/s3/rclone_sees_a_change_made_in_a_mount.py`.

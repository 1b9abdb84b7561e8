# S3's copy of a large private file was open to all

**Found by.** An independent test of the clients, used together.

**How it showed.** A copy through S3 must be no more open to others than its source. boto3's `copy` of a file of 9 MiB and mode 600 gave mode 644. With 7 MiB it gave 600. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** From 8 MiB, clients copy by `UploadPartCopy`. Only `CopyObject` narrows the mode, in `Ready::attrs` of crates/s3/src/calls/copy.rs.

**Fix.** Open. Not tried. Raise the client's `multipart_threshold`, or use `plait cp`.

**Test.** The case of this name.

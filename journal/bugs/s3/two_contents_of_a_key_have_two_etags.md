# Two contents had one ETag

**Found by.** An independent test of the S3 endpoint.

**How it showed.** A download in two ranges with `If-Match` mixed two files.

**Cause.** The ETag hashed the order keys and the size, and a directory's rename puts many files under one key.

**Fix.** It hashes the file's path too.

**Cost.** Each such ETag changes once, at the upgrade.

**Test.** `tests/faults/s3/two_contents_of_a_key_have_two_etags.py`.

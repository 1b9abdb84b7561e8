# A listing left out a file whose name is not UTF-8

**Found by.** A reading of the manual.

**How it showed.** `aws s3 sync` or rclone made a copy that lacked the file, with no error.

**Cause.** A key is text, and a path is bytes.

**Fix.** The page that would have the file fails, and names it. Earlier pages, other prefixes and the listings of directories further up work. A key with the bytes escaped was turned down: it would sort elsewhere than its path, and could be another file's.

**Cost.** A recursive listing stops at such a name until someone renames the file.

**Test.** `tests/faults/s3/a_listing_leaves_out_no_file_in_silence.py`, and the last test of `tests/test_s3_listings.py`.

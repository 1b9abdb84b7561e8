# A listing leaves out a file whose name is not UTF-8

**Found by.** A reading of the manual.

**How it showed.** `aws s3 sync` or rclone makes a copy that lacks the file, with no error.

**Cause.** A key is text, and a path is bytes.

**Fix.** Open. Nothing was built. Failing the listing would let one such name make its bucket unusable. A key with the bytes escaped sorts elsewhere than its path,
so a page would have to look for such names beyond its own range.

**Test.** `tests/faults/s3/a_listing_leaves_out_no_file_in_silence.py`, expected to fail.

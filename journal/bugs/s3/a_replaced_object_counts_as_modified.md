# S3 said "not modified" of an object that a rename had replaced

**Found by.** An independent test of what other stores' users report.

**How it showed.** `If-Modified-Since` gave 304 for other bytes.

**Cause.** `Last-Modified` was the mtime, which a rename keeps and a program can set.

**Fix.** It is the time of the key's last change, or of a link on its way.

**Declined.** Keeping the mtime in the header and changing only the conditions. A renamed file would then fail `If-Unmodified-Since` with its own date, and `aws s3 sync` would still miss the change.

**Cost.** Clients that copy a mount's files no longer get their mtimes from that header.

**Test.** `tests/faults/s3/a_replaced_object_counts_as_modified.py`.

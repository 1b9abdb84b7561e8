# Making a directory that existed destroyed the object of that name

**Found by.** An independent test of the S3 endpoint.

**How it showed.** With the keys `a` and `a/b`, Python's `mkdir("a")` or `plait cp -r` removed `a`.

**Cause.** Both stored a directory's put, which replaces any record.

**Fix.** Both leave a directory alone that hides a file, and a directory's record now [spares what its writer had not seen](../../looks-under-claims.md#records-that-spare-the-unseen).

**Cost.** Such a directory gets no mode or mtime from a copy.

**Test.** `tests/faults/s3/making_a_directory_that_exists_spares_the_object_of_that_name.py`.

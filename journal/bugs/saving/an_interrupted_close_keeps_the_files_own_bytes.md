# An interrupted close kept other bytes than the file's

**Found by** an independent test, before a release.

**How it showed.** After Ctrl-C in the `close()` of a large file whose header was written last, `plait lost` had the stream with the header at its end.

**Cause.** The interrupt dropped the work of putting the parts in order, which had already marked itself as done.

**Fix.** An interrupt ends only the wait: sending a block and ordering the parts both run to their end. The commit takes a duplicate of the upload, so
the bytes can be kept whatever becomes of it. A file in more parts than a record can name, which was neither saved nor kept, is now refused at the write
that passes the limit.

**Test.** The case of this name, and `test_a_file_in_too_many_parts_is_refused_and_kept`.

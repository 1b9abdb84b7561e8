# After a log's second rotation, the status listed saved appends as void

**Found by.** An independent test of the mount.

**How it showed.** A log with an open appender was renamed, and so was its successor. The appends were in the first rotated log, and listed as void.

**Cause.** The second rename masks the first file's beginning, but not the writes that the first rename took. Each rename was judged by itself.

**Fix.** By [one rule](../saving/a_void_write_fails_its_job_though_the_file_is_then_renamed.md), a write that any rename in the view took along is not void.
To pass over renames of later files would not do: after pruning, such a one may be all that shows a write to be void.

**Cost.** The status reads the departures of each file that has such rows. Rows of earlier releases do not name their file's beginning, and count for their week.

**Test.** The case of this name, and `open_files::a_write_that_a_rename_took_is_not_void_by_an_end_that_the_rename_never_saw` in the index.

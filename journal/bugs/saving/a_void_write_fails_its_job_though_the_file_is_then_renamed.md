# A job with void writes exited with 0 if its file was then renamed

**Found by.** An independent test of the mount.

**How it showed.** Another site opened a job's file with `O_TRUNC`. The job then wrote, which was void, and set the mode, which was not.
The file was renamed, and the job's `close` succeeded.

**Cause.** A `close` judged by how the file had ended, and by its last operation, which the rename had taken.

**Fix.** One rule in the index serves the writer and the status. A write is void if the view has a record that voids it, and no rename
that took it to another path all the same. It rests on the rows that list void writes, which outlast pruning. The mount keeps the first and last
key of a file's writes of bytes, for each path that it had, and asks about all between. So synced writes no longer fail a `close` for a later
put or rewrite either.

Those rows can be missing: an arrival reads only 65,536 records of its path, and a full disk can refuse them. So the last write is also judged by the path's
records, as before.

A `close` still fails for bytes that no `fsync`, `close` or unlock had confirmed when their file ended, and for a change that a rename missed.

**Cost.** One read for each path, once someone else has ended or rewritten the file. It passes the shard's void writes of that time. Each of
their rows has about 20 more bytes.

**Test.** The case of this name, and `open_files::what_becomes_of_a_file_makes_no_earlier_write_void_or_good` in the index.

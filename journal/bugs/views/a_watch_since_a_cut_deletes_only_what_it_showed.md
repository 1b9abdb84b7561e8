# A slow watch since a cut reports deletes of files that its reader never had

**Found by** a developer, while fixing [the same in other watches](a_watch_deletes_only_what_it_showed.md).

**How it showed.** A watch since a cut went unread for longer than the retention window, while 500 files were made and deleted. It then gave a delete for each.

**Cause.** After pruning, the index cannot tell whether a deleted file was in the cut. The watch never listed the cut, so it cannot tell either.

**Fix.** The watch lists the cut when it begins, and keeps a hash of each path as other watches do. That costs a listing of the folder before the first event, and 20 to 40 bytes a path. Listing only when the reader falls idle would miss a process that is stopped. A mount's watch only asks whether anything has changed, so it lists nothing.

**Test.** `tests/faults/views/a_watch_since_a_cut_deletes_only_what_it_showed.py`.

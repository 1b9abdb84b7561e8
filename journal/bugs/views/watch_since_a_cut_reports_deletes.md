# A watch since a cut misses a delete

**Found by** an independent test of watches.

**How it showed.** A session wrote a file and took a view before the write was published. The view's cut listed the file. After the file was deleted or renamed, `watch(prefix, since=cut)` never reported it gone.

**Cause.** A view carries its unpublished writes in `ahead`, which `Session::reach` discards. The index thus starts from a cut without the file.

**Fix.** The watch first asks for the difference between the view's cut and the view. It looks up each of those paths that its first step leaves out, and drops a delete that the view already had. Only a view with unpublished writes pays: one more difference, and a request for each path that came and went. As before, those writes may be reported once more. Python reads the view when the watch is made. A Rust program that neither reads the watch nor calls `Watch::begin` within the retention window gets `Expired`.

**Test.** `tests/faults/views/watch_since_a_cut_reports_deletes.py`, and `test_a_watch_since_a_cut_counts_the_unpublished_writes_of_its_view` in `tests/test_operations.py`.

# A watch since a cut misses a delete

**Found by** an independent test of watches.

**How it showed.** A session wrote a file and took a view before the write was published. The view's cut listed the file. After the file was deleted or renamed, `watch(prefix, since=cut)` never reported it gone.

**Cause.** A view carries its unpublished writes in `ahead`, which `Session::reach` discards. The index thus starts from a cut without the file.

**Fix.** None yet. Left to try: keep `ahead` in the comparison.

**Test.** `tests/faults/views/watch_since_a_cut_reports_deletes.py`, which is expected to fail.

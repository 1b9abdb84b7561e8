# A start ignored the complete one of two files for a segment

**Found by.** An independent test of the store.

**How it showed.** A backup made twice with `rsync -a` had one segment under two marks. The restored node refilled, and after its
next start and the loss of the other disk the newest file was missing.

**Cause.** A start took two names with one start for one file, used the lower mark and left the other in place. Likewise it
ignored, or trimmed, what a segment had beyond the start of the next.

**Fix.** A start holds the file with the higher mark, or the later start. Whatever that overlaps becomes one of the
[scraps](read_errors_that_pass_destroy_no_data.md), so its batches are stored again if the lane lacks them. Two names of one inode
are still left alone.

**Test.** `tests/faults/store/a_node_restored_by_rsync_keeps_its_copies.py`; `every_batch_of_overlapping_segments_is_held` in the
store's tests.

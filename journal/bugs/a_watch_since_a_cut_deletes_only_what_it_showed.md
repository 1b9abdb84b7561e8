# A slow watch since a cut reports deletes of files that its reader never had

**Found by** a developer, while fixing [the same in other watches](a_watch_deletes_only_what_it_showed.md).

**How it showed.** A watch since a cut went unread for longer than the retention window, while 500 files were made and deleted. It then gave a delete for each.

**Cause.** After pruning, the index cannot tell whether a deleted file was in the cut. The watch never listed the cut, so it cannot tell either.

**Fix.** None yet. Left to try: list the cut before its lease ends. That costs a whole listing, which `since` is meant to save.

**Test.** `tests/faults/views/a_watch_since_a_cut_deletes_only_what_it_showed.py`, which is expected to fail.

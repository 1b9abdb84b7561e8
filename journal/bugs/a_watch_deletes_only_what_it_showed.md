# A slow watch reports deletes of files it never showed

**Found by** an independent test of watches, which showed a documented limit on real processes.

**How it showed.** A watcher was busy for longer than the retention window, while 500 files were made and deleted. It then got a delete for each.

**Cause.** Once pruning has passed the watch's cut, the position of the put is gone, and `has_changed` counts every new tombstone as a change.

**Fix.** None yet.

**Test.** `tests/faults/views/a_watch_deletes_only_what_it_showed.py`, which is expected to fail.

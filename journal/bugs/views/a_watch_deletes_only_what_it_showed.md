# A slow watch reports deletes of files it never showed

**Found by** an independent test of watches, which showed a documented limit on real processes.

**How it showed.** A watcher was busy for longer than the retention window, while 500 files were made and deleted. It then got a delete for each.

**Cause.** Once pruning has passed the watch's cut, the position of the put is gone, and `has_changed` counts every new tombstone as a change.

**Fix.** A watch that begins with what exists keeps a 128-bit hash of each path that it has shown and not deleted, and drops other deletes. By calculation that costs the client 20 to 40 bytes for each such path. A watch since a cut [has its own fix](a_watch_since_a_cut_deletes_only_what_it_showed.md).

**Test.** `tests/faults/views/a_watch_deletes_only_what_it_showed.py`.

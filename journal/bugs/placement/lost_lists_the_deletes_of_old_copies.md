# `plait lost` left out the deletes and snapshots of old copies

**Found by.** An independent test of the operator's tools.

**How it showed.** A cut-off site acknowledged the delete of a flushed file in a placed container, and a snapshot of a new file that it then deleted. It was taken away with `--force`. The deleted file still showed at the other site, and `plait lost` had no entry for the delete. No site had the snapshot, and `plait lost` had neither it nor its file, so `--delete-old-copies` would destroy those unseen. An acknowledged write must show, be overwritten or be in `plait lost`. Each failed in 2 of 2 runs, and in 0 of 1 when the site had flushed first.

**Cause.** `Session::lost_with_files` makes its entries from a listing of the present files. That has no deleted path, and nothing that only a snapshot keeps.

**Fix.** The list now goes on with the deletes that no other site is known to have, the files that only a snapshot keeps, and the snapshots. A new query gives each path's last removal, however short history is.
The same holds for misplaced writes. A dismissal is stored as such, so that its own delete is not listed.

**Cost.** One more pass over the index, and a listing of each snapshot. Every snapshot is listed, since nothing says which have been shipped. Files that 0.12.0 dismissed there are listed once more, as deletes.

**Test.** `tests/faults/placement/lost_lists_the_deletes_of_old_copies.py`.

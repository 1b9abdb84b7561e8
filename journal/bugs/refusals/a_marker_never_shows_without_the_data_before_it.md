# A mount published a marker after it had lost data

**Found by** reading the mount's manual against its promise of order.

**How it showed.** At a full site, `done` appeared and `incomplete` went, while the file lacked 10 MB or more for which `write`
had reported success.

**Cause.** The mount dropped only that file's later writes.

**Fix.** A lost write raises a *fence* (`crates/mount/src/volume/fence.rs`), and other changes fail with the same error. It falls
when the file is removed or started over, by anyone. It also falls once the file is closed, a program has had the error, and a
staged block of the refused size is accepted. The error of an exit or a `dup2` reaches nobody and does not count, so `echo x >
copy && rm source` keeps its source. After the error, files that have bytes can be removed or emptied, and after the first of
those anything can.

A file that was refused whole has no name to remove. At first the fence then stood for good behind a download's temporary file, so an
`unlink` that finds nothing there counts as its removal.

The cost is availability: one lost write stops all writers of a standing mount, also those whose small files would fit. Two kinds
of marker still pass for a program that has had the error and ignores it: the removal of a file that has bytes, which cannot be
told from making room, and any marker once there is room again.

| Option | Why not |
| --- | --- |
| Keep the refused writes, and send them when there is room | They could land after their lock was released, or make a partial file appear after a clean-up. |
| Let `write` wait for its acknowledgement | Each would take a sync on two machines. |
| Refuse everything until the next mount | Deletes could not make room. |

**Test.** `tests/faults/refusals/a_marker_never_shows_without_the_data_before_it.py`, and `tests/test_refusals.py`.

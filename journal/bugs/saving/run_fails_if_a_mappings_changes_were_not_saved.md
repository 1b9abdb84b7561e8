# `plait run` exited 0 without a mapping's changes

**Found by** an independent test of `plait run`.

**How it showed.** The site was silent for longer than the time-out while a mapping was written back. The file had none of the
changes.

**Cause.** The write-back failed with `EIO`. The kernel reports that to no program and discards the pages, and the mount took no
note.

**Fix.** A write-back that fails or is given up, for any reason, is a lost write. It fails the file's `fsync` and `close` and the
exit code, and raises [the fence](../refusals/a_marker_never_shows_without_the_data_before_it.md).

**Test.** `tests/faults/saving/run_fails_if_a_mappings_changes_were_not_saved.py`.

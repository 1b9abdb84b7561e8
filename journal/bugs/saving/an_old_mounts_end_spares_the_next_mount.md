# An old mount's end unmounted the next one

**Found by** an independent test of `plait run`.

**How it showed.** A mount that was unmounted lazily got `SIGTERM`, and unmounted the job that had since taken its directory.

**Cause.** It unmounted by path.

**Fix.** It unmounts only if [the directory still leads to it](run_fails_if_its_mount_was_taken_away.md). Linux has no call that
checks and unmounts at once, so a mount that replaces it between the two can still be hit.

**Test.** `tests/faults/saving/an_old_mounts_end_spares_the_next_mount.py`.

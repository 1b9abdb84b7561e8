# `plait run` exited 0 after a mapped file was renamed away

**Found by** an independent test of `plait run`.

**How it showed.** Another mount renamed a mapped file. The change was in no file, and the exit code was 0.

**Cause.** The write-back got `ESTALE`, which reaches no program, and the mount took no note.

**Fix.** [Every failed write-back is a lost write](../saving/run_fails_if_a_mappings_changes_were_not_saved.md).

**Test.** `tests/faults/renames/run_fails_if_a_mappings_changes_were_void.py`.

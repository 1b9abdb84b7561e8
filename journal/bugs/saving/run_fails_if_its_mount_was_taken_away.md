# `plait run` exited 0 after its mount was taken away

**Found by** an independent test of `plait run`.

**How it showed.** After a `fusermount3 -u` from elsewhere, the job's output went to the local directory, and it left a token.

**Cause.** Nothing looked at whether the mount had lasted.

**Fix.** When the job has ended, the directory must still have the mount's device number, and the mount must still be served.
Otherwise the run fails with 125.

**Test.** `tests/faults/saving/run_fails_if_its_mount_was_taken_away.py`.

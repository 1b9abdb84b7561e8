# `plait run` exited 0 after a write had failed with `ESTALE`

**Found by** an independent test of `plait run`.

**How it showed.** Another process replaced a job's open file, and `ls -l` made the mount see that. The job ignored the error of
its next write, and left a token.

**Cause.** Only a queued write was checked at `close`, and this one failed before it was queued.

**Fix.** Such a failure is recorded like a refusal, so `close` and the exit code fail too.

**Test.** `tests/faults/saving/run_fails_for_a_write_to_a_file_known_to_be_replaced.py`.

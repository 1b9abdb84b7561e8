# `plait run` exited 0 for a void write that it could not log

**Found by** an independent test of `plait run`.

**How it showed.** With its standard error on a full disk, a job whose write was void left a token.

**Cause.** The mount logged before it recorded the failure, and the logger panicked.

**Fix.** [Logging no longer panics](../refusals/a_mount_outlives_its_terminal.md).

**Test.** `tests/faults/saving/run_fails_for_void_writes_also_if_it_cannot_log.py`.

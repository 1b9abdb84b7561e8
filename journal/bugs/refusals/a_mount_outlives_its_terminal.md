# A mount hung for good once it could not log

**Found by** an independent test of the mount.

**How it showed.** With its standard error gone, one refused write made every later change time out.

**Cause.** The logger reports its own failure with `eprintln!`, which panics. That killed the task that sends the mount's writes.

**Fix.** Mounts and nodes drop a line that they cannot write, and so do the messages of `plait run`.

**Test.** `tests/faults/refusals/a_mount_outlives_its_terminal.py`.

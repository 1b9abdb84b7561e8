# A mount that may only read accepts an append and drops it

**Found by** an independent test of everyday work.

**How it showed.** `echo s2 >> samples.tsv` exited with 0, and `test -w` said yes.

**Cause.** The refusal came only with the queued write, and a shell ignores the error of `close`.

**Fix.** The node tells each session whether it may write. If not, the mount answers `EACCES` wherever it checks for that right.

**Test.** `tests/faults/access/a_readers_mount_refuses_an_append_at_open.py`.

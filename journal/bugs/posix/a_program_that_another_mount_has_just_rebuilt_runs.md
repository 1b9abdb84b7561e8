# A program that another mount has rebuilt dies of `SIGSEGV`

**Found by** an independent test of the mount.

**How it showed.** 29 of 30 starts failed just after a larger build was copied over the program.

**Cause.** Linux ignored the size in the mount's answer, since the mount dropped its leased attributes during the request. The new build was mapped beyond the old size.

**Fix.** The mount [proves the kernel's size](../../the-kernels-size.md) before it answers. That page has the cost.

**Test.** `tests/faults/posix/a_program_that_another_mount_has_just_rebuilt_runs.py`, and `tests/test_mount_sizes.py`.

# An append from many buffers was torn if the mount could not trace its program

**Found by.** A review of the fix for traced programs.

**How it showed.** With a mount in a PID namespace of its own, another mount's bytes stood within records that `writev` had
written from 301 buffers.

**Cause.** The kernel splits the call, and no request says that another follows. [The
first fix](a_small_append_by_writev_stays_whole.md) reads the call from `/proc`.

**A wrong claim.** This file said that no fix is possible, since such a program sends the same requests for one call as for two. That overlooked the kernel's
lock on the file, which is free only between calls.

**Fix.** The mount [gathers the parts until that lock was free](../../mount-own-calls.md#the-end-of-an-append).

**Test.** The test of this name in `tests/test_mount_unseen.py`, and those beside it for order and stalls.

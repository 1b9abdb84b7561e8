# An append from many buffers is torn if the mount cannot trace its program

**Found by.** A review of the fix for traced programs.

**How it showed.** With a mount in a PID namespace of its own, another mount's bytes stood within records that `writev` had
written from 301 buffers.

**Cause.** The kernel splits the call, and no request says that another follows. [The
fix](../hard/a_small_append_by_writev_stays_whole.md) reads the call from `/proc`.

**Fix.** None is possible in the mount: such a program sends the same requests for one call as for two. Holding back each part
until the next comes would delay the last without end.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.

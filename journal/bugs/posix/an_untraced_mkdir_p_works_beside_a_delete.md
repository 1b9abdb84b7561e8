# `mkdir -p` can fail beside a delete if the mount cannot trace it

**Found by.** A review of the fix for traced programs.

**How it showed.** With a mount in a PID namespace of its own, an implicit directory for which `mkdir` had just given `EEXIST`
went with its last file.

**Cause.** The kernel gives that `EEXIST` by itself, after a plain look-up. [The fix](mkdir_p_works_beside_a_delete.md) reads the
call from `/proc`.

**Fix.** None. Making a directory explicit at every look-up would turn each reader into a writer, and no implicit directory would
ever end.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.

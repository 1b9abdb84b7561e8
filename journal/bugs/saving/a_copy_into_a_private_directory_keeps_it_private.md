# A copy opened a private directory to all

**Found by** an independent test of copies.

**How it showed.** `plait cp -r` and Python's `copy` filled an empty directory of mode 700 from one that existed only through its files. The target then had mode 755 and no metadata.

**Cause.** With no record to copy, the plan deleted the target's. For other sources `Session::cp` narrowed the mode in a second operation, so the wide mode could show in between.

**Fix.** The copy's own put has the narrowed mode, and a directory keeps its record if the source has none. That saves an operation.

**Test.** `tests/faults/saving/a_copy_into_a_private_directory_keeps_it_private.py`.

# A rename lost an append that had been flushed before it

**Found by** an independent test of the Python module.

**How it showed.** Another process renamed a log just after `flush()` had returned. The line was at neither path.

**Cause.** A flush in mode `"a"` was neither published nor announced, and a rename by Python or the command asked nobody. Its view lacked the line, which became void.

**Fix.** Appends and renames now use the panel as mounts do, and [late files](../../late-files.md) keep what still slips through. An append also looks first, so that one to a file that is known to be gone stores nothing.

**Test.** `tests/faults/renames/a_flushed_append_survives_a_later_rename.py`, and `tests/test_late_files.py`.

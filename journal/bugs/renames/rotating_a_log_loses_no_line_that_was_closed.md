# Rotating a log lost lines that had been closed

**Found by** an independent test of the mount.

**How it showed.** One mount ran `echo N >> log` and another renamed the log twenty times a second. Up to a fifth of the lines were in no file, and `plait run` exited 0.

**Cause.** A rename read its view, committed and then announced. What was closed in between was neither moved nor refused, and the index took it for void.

**Fix.** The index keeps such writes in [late files](../../late-files.md), and the renamer moves them to the new name. That entry has the costs.

**Test.** `tests/faults/renames/rotating_a_log_loses_no_line_that_was_closed.py`, `crates/index/src/tests/late.rs`, and the history checker's rule `kept`.

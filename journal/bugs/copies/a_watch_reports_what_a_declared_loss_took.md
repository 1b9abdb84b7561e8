# A watch missed what a declared loss took

**Found by** an independent test of lost disks.

**How it showed.** It went on to later files, and never reported that one had gone.

**Cause.** The index judges both of a watch's cuts without the lost records.

**Fix.** The watch fails with its session. [That entry](a_session_is_told_when_its_write_is_declared_lost.md) has the fix.

**Test.** `tests/faults/copies/a_watch_reports_what_a_declared_loss_took.py`.

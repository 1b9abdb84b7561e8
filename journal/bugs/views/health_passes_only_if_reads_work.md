# `health` passed at a site where every read timed out

**Found by.** An independent test of views.

**How it showed.** After one node's restart, an added site that was still filling was called healthy, though its cut was below the
floor.

**Cause.** [Its wait had ended early](added_site_waits_for_all.md).

**Fix.** The site waits, and `health` says so.

**Test.** `tests/faults/views/health_passes_only_if_reads_work.py`.

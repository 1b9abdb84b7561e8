# A wiped site could be freed only with `--force`

**Found by** an independent test of the operator's tools.

**How it showed.** `declare-lost` failed for want of a snapshot at a site that gives no views until that very declaration.

**Cause.** The [snapshots](a_rotated_log_keeps_what_was_flushed.md) were asked of waiting sites too.

**Fix.** A waiting site is treated like [one behind a gateway](a_site_behind_a_gateway_gets_its_snapshot.md). It costs nothing more.

**Test.** The case of this name.

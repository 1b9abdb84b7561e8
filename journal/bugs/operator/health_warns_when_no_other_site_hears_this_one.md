# `health --strict` passes in a one-way partition, while every flush fails

**Found by.** An independent test of the operator's tools.

**How it showed.** Nothing from Arden reached Brisk, and Arden still heard Brisk. A flush at Arden failed after 7 s, and `health --strict --max-lag 3s` then said "healthy".
The manual says that `health` warns when flushes fail for want of another site, and advises `--max-lag` for jobs that need one. It takes one partition.
2 of 2 runs failed, and 0 of 2 with the link down both ways. On a dev cluster it had ended 30 s later, since the relay closes a blocked connection.

**Cause.** By reading: `Sites::is_reachable` in `crates/core/src/cutter/sites.rs` asks only when the other site was last heard, and not whether that hears this one.

**Fix.** Each digest already names the last that its sender has had. A link counts as one-way once digests have kept coming for 2 s with no later one named, and `health` warns of it.

**Cost.** One field in the status.

**Test.** `tests/faults/operator/health_warns_when_no_other_site_hears_this_one.py`.

# After a true `vouch`, an added site denies flushed files

**Found by.** An independent test of the operator's commands.

**How it showed.** An ordinary site was added over a slow link. It heard both older sites, and `health` said that it "has restarted, and waits to catch up" by so many bytes.
`vouch` succeeded. The site then passed `health --strict`, and said that a file did not exist which had been flushed before the site was added.

**Promise.** A new site "serves no reads until it has caught up" (docs/guarantees.md). The operator's word is only that the disks are current (docs/recovery.md), and they were.

**Cause.** `holdup_despite_vouch` in crates/core/src/cutter/catch_up.rs keeps the wait only in placements, through `has_begun`.
[That fix](../placement/a_true_vouch_lets_no_filling_site_serve.md) says that an added site cannot tell itself from a new cluster's. Here it can: a site that has caught up has answered with a cut that it lacks.
Neither the manual nor the known issues name the gap.

**Test.** The case of this name.

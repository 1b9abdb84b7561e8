# One old disk beside two sound ones stops a site's reads

**Open.** **Found by** an independent test of the fix for [forsaken cuts](old_disk_destroys_no_flushed_file.md).

**How it shows.** A site is restored, and one node later gets a newer backup. Its cut is joined, and has a range that no disk holds. All index replicas stay "building", and reads fail in every container.
Two rounds of `declare-lost` bring every file back. An empty disk does no harm.

**Cause.** A cut is forsaken only if the site's covers the bar, and it does not.

- At a lone site, the old disk's own bar has what the restore lost. It raises the site's bar, which the site's cut then no longer covers.
- With two sites, the old cut covers the bar if it has all that was written since the restore.

**Failed attempt.** The cutter also left out a starting node's cut, with its bar and floor, if that and the site's each had a round that the other lacked. The node dropped such a cut.
On real processes the case then passed with two sites, and still failed at a lone one. By reading, the node keeps its bar and floor, and its next consent spreads the bar. Neither may go back, since data is freed by them.

The half that worked is not merged. By reading, a cut that was published, and that the site lacks after a vouch, looks the same. Dropping it would hide its missing ranges, and sessions that had read at it would never be served.
Reads that fail until an operator acts are the lesser harm.

**A second look,** on paper, after forsaken cuts came to be [remembered](../operator/a_vouched_cut_outlasts_a_disk_from_before_the_restore.md). That could keep the alarm, but only until the cutter changes, so the objection stands.
At a lone site the node would have to forget its bar, its floor and its pruned replicas. Rolling those back is safe in itself. But a node that starts copies batches at once, and its bar travels with them
before any cutter has judged it, so it would have to acknowledge nothing until then. That breaks the rule that writes go on.

**Test.** The case of this name, which is marked in both forms.

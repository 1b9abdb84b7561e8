# After a true `vouch`, an added site denies flushed files

**Found by.** An independent test of the operator's commands.

**How it showed.** An ordinary site was added over a slow link. It heard both older sites, and `health` said that it "has restarted, and waits to catch up" by so many bytes.
`vouch` succeeded. The site then passed `health --strict`, and said that a file did not exist which had been flushed before the site was added.

**Promise.** A new site "serves no reads until it has caught up" (docs/guarantees.md). The operator's word is only that the disks are current (docs/recovery.md), and they were.

**Cause.** A vouch kept the wait of empty disks only in placements. An added site was taken for a new cluster's.

**Fix.** A site whose disks have never caught up, and that is not known to have published anything, goes on waiting in two cases: a site with data has answered it, or the topology has changed and it is not the cluster's first site.
The answer alone would not do, since an added site may be cut off. Such a site also asks an empty one anew once that serves.

**Cost.** In a new cluster whose topology was edited, the first vouch must go to the first site. After any change of the topology, a later site that is wiped and cut off cannot be vouched for until it hears another, or the others are retired.

**What is left.** A site of the first topology that is installed late, and has heard no other, takes a vouch as any new cluster's does. It cannot know that the others have begun.

**Test.** The case of this name, and the two `wiped::a_vouch_ends_no_wait_of_*` in the simulation.

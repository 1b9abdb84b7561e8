# After `vouch`, an old disk made flushed files unreadable

**Found by.** An independent test of the operator's tools.

**How it showed.** One backup beside two empty disks was vouched for. Its renames of freed files then replaced flushed ones at the other site.

**Cause.** The vouch skipped the judgement of the disks' cut, so the site published that, and the other site took it over.

**Fix.** The vouch is refused if batches of the disks' cut are on no disk. [The design](../../one-gate-for-catching-up.md).

**Cost.** Such a site waits for another, or for the others to be retired.

**Test.** `tests/faults/operator/a_vouch_lets_no_rename_destroy_a_flushed_file.py`.

## An old disk that starts last

The case then failed in CI, and in 1 of 6 runs that shared two cores. The two empty disks had formed a majority and stored a cut before the old one started, and only a site's first cut was judged.
`starts_last` failed in 2 of 2 runs, and also once with no vouch at all. So did `absent`, in which the old disk starts after the vouch. All pass now.
[The design](../../one-gate-for-catching-up.md#a-disk-that-starts-late).

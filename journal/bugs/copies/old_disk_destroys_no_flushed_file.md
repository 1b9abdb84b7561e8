# An old disk brought back renames over flushed files, without their bytes

**Found by** an independent test of restores.

**How it showed.** After a site was restored, and one node then got a newer backup, reads of flushed files timed out there.

**Cause.** The disk brought a cut that had published the renames. The cutter joined every cut that a node had stored, so the renames
never passed as [late records](../../late-records.md). Had they, the writes of sessions that had read the renamed files would have let them in.

**Fix.** A stored cut is *forsaken* if it has not reached the bar, and another that has lacks some of it. Within one history the later cut has all of
the earlier, so the disk comes from before a restore. The cutter leaves such a cut out, with its node's offers, and the node drops it when
its first cut comes. Its batches stay, and are judged like any that are new: they show if their bytes can be had, and otherwise wait, listed in the status. A reader's
write lets a rename in without its bytes only if the rename's site is retired. No message or stored format changes.

**Cost.** What that disk brings back behind such a rename, also its readers' writes, waits for `declare-lost`. None of it was flushed. A range that
only the forsaken cut knew of is no longer listed as missing, unless something waits for it; the restore had lost it without an alarm too.

**Failed attempts.**

| Attempt | Outcome |
| --- | --- |
| Pass over the renames wherever a search has failed | On paper: one cut would give different bytes at different sites and times. |
| Only delete the stored cut | On real processes the case still failed, since the readers let the renames in. |
| Also let no reader do that | It held back a retired site's writes, which `a_write_that_depends_on_a_rename_whose_bytes_went_with_its_site_shows_all_the_same` forbids. |

**Beside empty disks** no later cut was at hand, so the site showed all of the old one, and the replaced file was unreadable. But another site knows what this one has published, and that serves as the later cut.
The trouble was that rounds ran before its answer, and every node stored the old cut. Now a waiting site proposes nothing while it lacks a copy of part of its disks' cut, until it has the answer and the bar. The cutter then tells
its nodes which cuts it has left out. A site with all of its cut, as after most power cuts, runs its rounds as before.

I first thought of judging by names alone, without the bar. That would also drop a recent cut whose ranges are really missing, and with it the alarm.

**Open.** A vouch skips that judgement. The rule also [misses two cases](an_old_disk_stops_no_reads_beside_sound_ones.md) beside sound disks.

**Test.** The case of this name. In the simulator, `one_old_disk_brings_no_rename_over_a_file_without_its_bytes`, and
`nor_does_an_old_disk_beside_empty_ones`.

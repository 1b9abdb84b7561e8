# Other sites' data used up the room for deletes

**Found by** `flush_between_healthy_sites_after_full_disks`, whose recursive delete was refused in 2 to 4 runs of 100.

**How it showed.** A full disk takes other sites' data down to a quarter of its reserve, and cuts runs of deletes short below an eighth. It should never get from the
first to the second by that data alone. With a quarter of 1,536 KiB, 5 of 48 disks ended with under 1,400, and the lowest with 1,266.

**Cause.** The node subtracts each write from its free space as it begins. But the disk's next report replaced that figure, and did not count writes that were still queued.
Their room was then given away again.

**Fix.** Other sites' data must also leave room for whatever was unsynced at the last report. Subtracting that from the free space itself would count some bytes twice,
and could refuse the site's own writers on a small disk that has room. After it, the lowest of 96 disks had 1,518 KiB. The refusal itself was not
seen in these runs, so that this was its only cause is an inference.

**Test.** `a_report_that_lacks_queued_writes_does_not_offer_their_room_again` in `ledger.rs`.

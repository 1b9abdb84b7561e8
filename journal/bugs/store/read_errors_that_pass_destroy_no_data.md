# A passing read error destroyed a sound pack

**Found by.** An independent test of the store.

**How it showed.** While a site repaired one lost disk, the other copy gave `EIO` for three seconds. The node deleted that pack,
and 200 published files were gone. A segment survived the same fault, but was never read again.

**Cause.** The store took a refused read for damage, and damage for a reason to delete. It did the same in three more places:
freeing deleted a segment with damaged batches, a start trimmed a damaged last batch, and a start deleted a segment with no sound
batch.

**Fix.** One rule: before the store gives up on bytes that are not blank, their file gets a second name in `lanes/scraps`
(`scrap.rs`). The usual code may then delete the first. A scrap serves blocks, is read again with a growing pause (`salvage.rs`),
and goes only once the lane has a whole copy of its range, or a thinned one in which a sweep found nothing lacking. If the link
cannot be made, the file is not deleted. A file that cannot be opened now counts as unreadable too, not as a copy. Copying the
damaged bytes aside was weighed and not built: it needs room, and keeps a wrong read in place of the right bytes. Cost: the data
directory needs hard links, and the torn tail of a write that nobody completes keeps its room. The rest of such a segment is
punched out once it is packed.

**Test.** `tests/faults/store/read_errors_that_pass_destroy_no_data.py`, also with `segment`;
`crates/store/tests/store/scraps.rs`.

# A damaged pack lost the records of batches whose data had been freed

**Found by.** An independent test of the operator's commands.

**How it showed.** With one flipped bit in each of two copies, a freed file's batch stayed missing. After a rebuild of the index
no file could be read, and `declare-lost` took a file that had been overwritten in place.

**Cause.** A batch with no readable block was taken for destroyed, though in a pack its blocks may have been freed on purpose.

**Fix.** Only the blocks that the pack was written with can count as damaged.

**Test.** The case of this name.

**It came back** before 0.9.0, in a third of the runs with `overwritten`: 5 of 14, against none of 14 on 0.8.0. Writes through open files had gained a mark, and the store
still decoded records without it. So it could not mend a damaged pack that had one. It now uses `stored::decode`, and 24 of 24 runs passed.

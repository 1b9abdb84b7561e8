# A damaged pack lost the records of batches whose data had been freed

**Found by.** An independent test of the operator's commands.

**How it showed.** With one flipped bit in each of two copies, a freed file's batch stayed missing. After a rebuild of the index
no file could be read, and `declare-lost` took a file that had been overwritten in place.

**Cause.** A batch with no readable block was taken for destroyed, though in a pack its blocks may have been freed on purpose.

**Fix.** Only the blocks that the pack was written with can count as damaged.

**Test.** The case of this name.

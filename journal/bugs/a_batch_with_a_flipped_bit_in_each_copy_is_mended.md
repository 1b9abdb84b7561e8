# A batch with a flipped bit in each copy is never mended

**Found by** a review of the fix for flipped bits.

**How it showed.** Both copies of a batch had a flipped bit, in different files. All files could be read, but the status listed the batch as
missing.

**Cause.** Readers take blocks from [scraps](flipped_bits_spare_other_files.md), but repair copies only whole batches.

**Fix.** None yet.

**Test.** `tests/faults/store/flipped_bits_spare_other_files.py mended`, expected to fail.

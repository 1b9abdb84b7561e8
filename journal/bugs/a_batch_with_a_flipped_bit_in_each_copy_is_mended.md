# A batch with a flipped bit in each copy was never mended

**Found by.** A review of the fix for flipped bits.

**How it showed.** Both copies of a batch had a flipped bit, in different files. All files could be read, but the status listed
the batch as missing.

**Cause.** Readers took blocks from [scraps](flipped_bits_spare_other_files.md), but repair copies only whole batches.

**Fix.** If no whole copy has come within about 4 s, the store packs the blocks that pass their own checksums as a thinned copy
(`remnant.rs`). The sweep then fetches the rest from any holder. It does so only for batches that a cut has, or a torn write would
come to life. A batch with blocks of a file over 256 KiB is still not mended, since their checksums are in a later record.

**Test.** `tests/faults/store/flipped_bits_spare_other_files.py mended`.

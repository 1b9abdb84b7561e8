# A batch with a flipped bit in each copy was never mended

**Found by.** A review of the fix for flipped bits.

**How it showed.** Both copies of a batch had a flipped bit, in different files. All files could be read, but the status listed
the batch as missing.

**Cause.** Readers took blocks from [scraps](flipped_bits_spare_other_files.md), but repair copies only whole batches.

**Fix.** If no whole copy has come within about 4 s, the store packs the blocks that pass their own checksums as a thinned copy
(`remnant.rs`). The sweep then fetches the rest from any holder. It does so only for batches that a cut has, or a torn write would
come to life. The checksums of a large file's blocks are in the record that commits it, so the store reads the indexes of that author's lanes until it
has them all (`commits.rs`), up to 16 MiB in each attempt. If some block has no such record there, the batch stays a scrap: a thinned copy would make sound bytes pass for gone.

**Test.** `tests/faults/store/flipped_bits_spare_other_files.py mended`, also with `large`.

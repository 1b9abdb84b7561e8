# `declare-lost` and `retire` overlooked the sound parts of damaged files

**Found by.** An independent test of the operator's commands.

**How it showed.** With one flipped bit in each copy of a batch, its 100 files were readable. Without `--force`, `declare-lost`
then took all of them, and `retire` 94.

**Cause.** An inventory listed only whole batches.

**Fix.** [What is sound of such a batch](../store/a_batch_with_a_flipped_bit_in_each_copy_is_mended.md) becomes a thinned copy. Until then,
and for blocks of large files, which the store cannot check, an inventory lists the batch as a scrap, and destroying it takes
`--force`.

**Test.** The case of this name, with `retire`, `same` and `large`.

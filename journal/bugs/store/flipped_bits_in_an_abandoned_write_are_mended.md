# Damaged blocks of an abandoned write stayed missing

**How it showed.** Each copy of a batch had a flipped bit, and the batch had blocks of a large put that was killed. The status listed it as missing for good.

**Cause.** A staged block's checksum was only in the record that commits it. Without that record, the store could not tell which blocks were [sound](a_batch_with_a_flipped_bit_in_each_copy_is_mended.md).
It also kept nothing of a batch whose only block was damaged.

**Fix.** A batch lists its staged blocks with their checksums, in about 20 bytes for each 256 KiB. A batch without records is kept even if none of its bytes are left, so those count as missing only if a file needs them.
Batches from before 0.10.0 still depend on the commit.

**Test.** The case of this name, also with `same`.

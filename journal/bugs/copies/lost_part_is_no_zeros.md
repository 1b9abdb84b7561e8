# A lost part of a long rename read as zeros

**Found by** reading the code, and then an independent test of declared losses.

**How it showed.** A log of over a million appends was renamed, and one batch of that rename was declared lost. The file had its full size and read without an error, with zeros in place of data.

**Cause.** Such a rename is a put that ends in zeros, and later writes that fill those in. A declared loss drops the records of single batches.

**Fix.** Each later part names its put, and counts for nothing in any other file. If that put is lost, so is the departure beside it, and the file stays at its old path. If a range after the put is lost in its lane, the index gives bytes of that range for whatever no part has filled in, so those reads fail as lost. A file of exactly 2^20 pieces that ends in a hole would fail there too, after such a loss. Parts that 0.4.0 wrote name no put, so after a loss of theirs they still land on zeros.

**Test.** The case of this name, which does not always cut a part, and the index's `lost::a_lost_part_of_a_long_rename_is_neither_zeros_nor_part_of_another_file`.

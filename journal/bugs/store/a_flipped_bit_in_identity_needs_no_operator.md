# One bit in `identity` kept a node down

**Found by.** An independent test of the store.

**How it showed.** The node called its own directory foreign, and advised an empty one.

**Cause.** The file had one copy and no checksum.

**Fix.** There are two files with a checksum each, and a sound one mends the other. If both are damaged, the error says to keep
the directory. This is part of data directory version 5.

**Test.** `tests/faults/store/a_flipped_bit_in_identity_needs_no_operator.py`;
`a_bit_flipped_at_any_byte_of_the_identity_is_mended_and_admits_no_other_node` in the store's tests.

# `cp --checksum` skipped changed zarr chunks

**Found by** an independent test of the copy commands.

**How it showed.** Every chunk of an array with zarr's `crc32c` codec passed for unchanged.

**Cause.** All data that ends in its own CRC-32C has the same CRC-32C.

**Fix.** [Bytes are compared](a_repeated_copy_sends_a_changed_file.md).

**Test.** The case of this name.

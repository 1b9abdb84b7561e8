# A put without its bytes freed writes to the file that it replaced

**Found by** a review of hollow copies.

**How it showed.** A site lacked the bytes of a put. It freed an append that had come through the old file after that put, and the appends
under a truncation of the new file. Once the put is declared lost, the old file needs both.

**Cause.** `voided::final_ends` and `keeps_its_file` went by the put's record alone.

**Fix.** Both pass over a put or a rename that names bytes which are lacked or lost.

**Test.** The test of this name, and `emptying_a_file_without_its_bytes_frees_no_append_to_the_one_before_it`, in `crates/index/src/tests/lost.rs`.

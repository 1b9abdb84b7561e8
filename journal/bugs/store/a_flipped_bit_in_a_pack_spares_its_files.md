# One bit in a pack's directory cost the whole pack

**Found by.** An independent test of the store.

**How it showed.** One machine lost its disk, and on the other a bit had flipped in a pack's directory. The node deleted the pack,
though no file's bytes were damaged.

**Cause.** Frames could only be found through the directory, which has one checksum, and a pack with no sound frame was deleted.

**Fix.** The pack becomes one of the [scraps](read_errors_that_pass_destroy_no_data.md). `Reader::rescue` walks its frames from
the front and builds the directory again. If that matches the stored listing or the stored checksum, the frames are as they were
written, and are stored in a new pack. Otherwise they only serve blocks. The format is unchanged.

**Test.** `tests/faults/store/a_flipped_bit_in_a_pack_spares_its_files.py`; `a_pack_outlasts_a_flipped_bit_in_its_directory` in
the store's tests.

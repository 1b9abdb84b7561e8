# Two flipped bits hid a whole batch of sound files

**Found by.** An independent test of the store.

**How it showed.** Two disks each had one flipped bit, in different files of one batch. Up to 99 of its 100 files could not be
read.

**Cause.** A batch was given up by its one data checksum, and its blocks were then refused, though each has a checksum of its own.

**Fix.** Damaged batches stay as [scraps](read_errors_that_pass_destroy_no_data.md), whose blocks are served and checked by the
reader. If no holder is up, the reader asks every node of its site.

**Test.** `tests/faults/store/flipped_bits_spare_other_files.py`.

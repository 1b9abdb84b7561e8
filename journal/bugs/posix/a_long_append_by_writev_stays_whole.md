# A traced append of over 256 KiB from many buffers was torn

**Found by.** The test for untraced appends, in which the traced mount tore its records.

**How it showed.** Records of 500 KiB from 1,024 buffers were split after 250 KiB, in 0.8.0 too.

**Cause.** The mount joined the parts only up to a block, which is 256 KiB. The manual promises 512.

**Fix.** The limit is a constant of its own. A longer append is staged, and is still one record.

**Test.** `test_an_untraced_append_by_writev_stays_whole[1023-500-20]` in `tests/test_mount_unseen.py`.

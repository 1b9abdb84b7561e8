# A `read` resets the last byte that a mapping changed

**Found by** an independent test of the mount.

**How it showed.** A program lengthened a file, changed its last byte through a mapping and read elsewhere. The byte went back, in 5 of 6 files.

**Cause.** To raise the kernel's size, the mount stored the site's last byte over the changed one.

**Fix.** It stores no byte that a program may have mapped, and [has the kernel ask](../../the-kernels-size.md) instead.

**Test.** `tests/faults/mount/a_read_keeps_the_last_byte_that_a_mapping_changed.py`, and `tests/test_mount_sizes.py`.

# A marker showed before data that was written through a mapping

**How it showed.** A job filled a `numpy.memmap`, wrote a marker and lived on. A reader at another site saw the marker, and 1 MiB of zeros.

**Cause.** The changed pages reached the mount only at `msync`, `munmap` or the kernel's own write-back.

**Fix.** Before each change and each token, the mount [has the kernel write them back](../../mount-own-calls.md#mappings).

**Test.** `tests/test_mount_mappings.py`, with eleven kinds of marker.

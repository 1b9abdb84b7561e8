# A file that was filled through a mapping read as zeros after its program had ended

**Found by** an independent test of the mount.

**How it showed.** A program ran `mmap`, `close`, filled the mapping and exited. The next step, in another mount, read, renamed or compressed zeros.

**Cause.** Only `close` and `fsync` waited for writes and announced them. The write-back at `munmap` was only queued.

**Fix.** Once a writer has closed a descriptor of the file, write-backs are [synced](../posix/scattered_pages_of_a_mapping_are_synced_together.md) before `munmap` returns. That costs it the time of an `fsync`.

**Test.** The case of this name.

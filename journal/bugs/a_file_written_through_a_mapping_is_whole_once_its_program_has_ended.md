# A file that was filled through a mapping read as zeros after its program had ended

**Found by** an independent test of the mount.

**How it showed.** A program ran `mmap`, `close`, filled the mapping and exited. The next step, in another mount, read, renamed or compressed zeros.

**Cause.** Only `close` and `fsync` waited for writes and announced them. The write-back at `munmap` was only queued.

**Fix.** Once a writer has closed a descriptor of the file, each write-back is synced before its reply. That costs such a write-back the time of an `fsync`.

Each run of dirty pages takes a sync of its own, so 4,000 scattered pages took 1.4 to 1.8 s in three runs, against 0.1 s before.

**Test.** The case of this name.

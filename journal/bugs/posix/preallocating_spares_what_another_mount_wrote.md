# `posix_fallocate` zeroed another writer's bytes

**How it showed.** One worker reserved a file while another filled its last MiB. Every 4,096th byte of that was zero, and every call succeeded. A file that was open only for writing got `EBADF`.

**Cause.** The mount lacked `fallocate`, so glibc wrote a zero into each block beyond the size that it saw first.

**Fix.** `fallocate` writes the last byte as a patch in which no byte counts. That lengthens the file and changes nothing, in any order with other sites' writes, and needs no new record.
A truncation to that size would cut a longer file. Punching a hole is refused, since a write of zeros would lengthen a file that another writer has shortened.

**Test.** The case of this name, and `tests/test_mount_fallocate.py`.

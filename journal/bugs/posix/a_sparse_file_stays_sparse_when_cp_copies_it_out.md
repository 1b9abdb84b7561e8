# `cp` filled the holes of a file that it copied out of a mount

**How it showed.** A file of 256 MiB with five bytes took 256 MiB on the local disk.

**Cause.** `st_blocks` was the size, so `cp` looked for no holes, and the mount had no `lseek` for them.

**Fix.** `SEEK_DATA` and `SEEK_HOLE` walk the file's pieces. The index keeps no count of a file's stored bytes, so `st_blocks` leaves holes out only for a file of 16 MiB or more that is open for reading alone,
which costs one question for each of its states. `du` still counts them. To report every file a block short would make `cp` look at no cost, and would be untrue; it was not built.

**Test.** `tests/test_mount_holes.py`.

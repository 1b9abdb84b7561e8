# A writer that was refused emptied the file

**Found by** an independent test of the mount.

**How it showed.** One program had a file open while another mount saved it with `>`, both under `flock`. The first one's `ftruncate` succeeded, its write got `ESTALE`, and the file was empty.

**Cause.** Only writes asked whether another mount had rewritten the file since their handle was opened. A truncation never saw its handle, and so cut the new contents.

**Fix.** `ftruncate` gets `ESTALE` where a write at an offset through that handle would. Appenders go on. The program must open the file again.

**Test.** `tests/faults/saving/a_writer_that_is_refused_does_not_empty_the_file.py`.

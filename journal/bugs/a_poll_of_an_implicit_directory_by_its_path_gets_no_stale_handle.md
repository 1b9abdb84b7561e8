# A listing by path failed in a directory that was often empty

**Found by.** An independent test of the fixes for the mount.

**How it showed.** A program polled a queue with `listdir`, and 9 to 15% of its polls failed with `ESTALE`.

**Cause.** An implicit directory [ends with its last file](an_implicit_directory_that_has_gone_is_not_its_successor.md), also
between `opendir` and `readdir`, and the kernel repeats neither that nor `fstat`.

**Fix.** If it was looked up within 5 s and has only been emptied, its open handles list what has its path. No name can be opened
through them. That is only part of a fix: on a busy machine 9 of 754 polls still failed, which is over the case's limit.

**Test.** The case of this name, which sometimes fails.

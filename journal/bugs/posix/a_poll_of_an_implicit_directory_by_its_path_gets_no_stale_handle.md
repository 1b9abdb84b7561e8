# A listing by path failed in a directory that was often empty

**Found by.** An independent test of the fixes for the mount.

**How it showed.** A program polled a queue with `listdir`, and 9 to 15% of its polls failed with `ESTALE`. After a first fix 1% did, on a busy machine.

**Cause.** An implicit directory [ends with its last file](an_implicit_directory_that_has_gone_is_not_its_successor.md), also
between `opendir` and `readdir`, and the kernel repeats neither that nor `fstat`. It repeats the `open` only once. The first fix covered
only a directory that had a successor already.

**Fix.** If it was looked up within 5 s and has only been emptied, its open handles list what has its path and answer `fstat`, and the
kernel's second try at opening it gets `ENOENT`. No name can be opened through them. To let such a directory go on altogether would have a job
overwrite its successor's files, since deleting the files is how other interfaces remove it.

**Test.** The case of this name, and `test_an_open_listing_of_an_implicit_directory_outlasts_its_last_file` in `tests/test_late_files.py`.

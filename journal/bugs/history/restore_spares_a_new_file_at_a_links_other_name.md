# `restore` replaced files that were made after its look

**Found by.** an independent test of history.

**How it showed.** Without `--overwrite`, a file that a job created at a hard link's second name during the restore got the old bytes. For other names the gap was the moment between look and write.

**Cause.** The look held no claim, and further names were linked at the end with no second look.

**Fix.** Each name is claimed, looked at and then written, links included. See [the design](../../restore.md).

**Cost.** A lock for each name, and a question to every node for each batch.

**Test.** The case of this name, and the first two tests of tests/test_restore.py.

# An fsspec append forgot the bytes that were refused

**Found by** an independent test of the Python package.

**How it showed.** After a `NoSpaceError`, the next `flush` and `close` succeeded, and the log lacked a line.

**Cause.** The buffer was emptied before the append.

**Fix.** Bytes that were refused stay for the next flush, and a refused `write` takes nothing. After an error that leaves the
outcome open, sending again could double them and going on could leave a gap, so later calls raise.

**Test.** The case of this name, `test_a_refused_append_is_kept_once` and `test_nothing_passes_an_append_that_may_be_missing`.

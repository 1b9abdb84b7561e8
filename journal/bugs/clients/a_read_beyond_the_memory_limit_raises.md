# A read beyond the memory limit aborted Python

**Found by.** An independent test of the Python clients.

**How it showed.** Under `ulimit -v`, `read()` of a 400 MiB file in mode `"w+"` ended the process. Its open files were neither saved nor kept.

**Cause.** Rust aborts if it cannot allocate.

**Fix.** The bytes go straight into an object of Python's, which raises `MemoryError`. A session's `get` had the same mistake: it now reserves its room first, and fails with an error if there is none.

**Cost.** None.

**Test.** `tests/faults/clients/a_read_beyond_the_memory_limit_raises.py`.

# A close that passed for the opener's own saved half a file

**Found by.** An independent test of the fixes.

**How it showed.** A `finally` closed a file through the decorator that had opened it, or through a context manager with `yield
from`. Its first half was saved.

**Cause.** An unreleased [fix](a_task_whose_with_block_ends_well_saves_its_file_beside_anothers_exception.md) knew a coroutine by
its frame's address, which the next call gets again, and looked only at a generator's direct resumer.

**Fix.** A frame must have moved on since the opening, and the resumer is sought beyond delegating generators.

**Test.** The case of this name.

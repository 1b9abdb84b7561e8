# A report that a pool opened in a `finally` was lost in silence

**Found by.** An independent test of the fixes.

**How it showed.** Opened by `wait_for(to_thread(...))` in a `finally`, a whole file was not saved, and the process exited with 0.

**Cause.** An unreleased fix assumed that a pool's thread always knows its submitter's exception. `wait_for` and `gather` submit
from a new task, which sees none.

**Fix.** That is undone, so the loss warns and fails the process. The price is that a handled failure of a file which one thread
opened and another closed fails the process too.

**Test.** The case of this name. `test_a_handled_failure_of_a_file_that_a_pool_opened_fails_no_process` shows the price, and is
expected to fail.

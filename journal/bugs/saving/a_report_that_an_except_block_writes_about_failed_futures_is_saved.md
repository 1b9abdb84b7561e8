# A report on failed futures was dropped in silence

**Found by.** An independent test of the clients.

**How it showed.** An `except` block wrote a whole file, while a helper called `result()` again and caught the same exception. The
file was not saved, and the process exited with 0. In a `finally`, such a helper got half a file saved.

**Cause.** The head of the traceback passed for the handler's frame, but was now the helper's, which had returned.

**Fix.** One function finds the handler: the first frame of the traceback that is still running.

**Test.** The case of this name, and `test_an_exception_that_a_helper_catches_again_still_passes`.

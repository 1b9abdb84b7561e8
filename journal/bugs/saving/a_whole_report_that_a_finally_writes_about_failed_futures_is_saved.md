# A whole report that a `finally` wrote about failed futures was not saved

**Found by.** An independent test of the fixes.

**How it showed.** The report asked each future for its result and caught the failure. The old file stayed, and the process exited
with 0.

**Cause.** An unreleased [fix](a_file_written_in_a_finally_is_not_saved_when_the_same_error_cuts_it_short.md) took any change of
the exception's traceback for a new failure.

**Fix.** It is one only if it is leaving a `with` block.

**Test.** The case of this name.

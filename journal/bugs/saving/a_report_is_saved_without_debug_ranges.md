# A report was lost under `-X no_debug_ranges`

**How it showed.** An `except` block wrote a report through a text wrapper, closed it and raised. The old file stayed, with no warning.

**Cause.** A write that a wrapper buffers is known by the name that its caller calls, which was found by its column. That option leaves columns out.

**Fix.** Without columns, any name on the call's line counts. Had it guessed wrong, the file would now warn and be kept.

**Test.** The case of this name.

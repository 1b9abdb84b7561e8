# An inner handler's write made an outer `except` block save half a file

**Found by.** An independent test of the clients.

**How it showed.** A helper failed, and wrote a closing bracket in its `finally`. Its caller's `except` block closed the file and raised, and the half replaced the old file.

**Cause.** An `except` block that has written may save. The file noted which exception was at hand at a write, but not which handler.

**Fix.** It notes the handler's frame and kind too. A write in a `finally`, or in another function's `except` block, no longer counts.

**Test.** The case of this name, and `test_only_its_own_write_lets_an_except_block_save`.

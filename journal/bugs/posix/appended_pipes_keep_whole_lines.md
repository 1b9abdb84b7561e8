# `plait append` split lines

**Found by** an independent test of the commands.

**How it showed.** Two slow producers with block buffering mixed their bytes in 6 of 600 lines.

**Cause.** An unfinished line was appended after one second, or at 4 MiB.

**Fix.** An append ends only at the end of a line or of the input. A long line is staged as it comes, and takes no memory. The
cost: a progress bar without a newline shows only when its line ends.

**Test.** The case of this name, and `test_the_start_of_a_piped_line_waits_for_its_end`.

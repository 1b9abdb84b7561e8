# A DuckDB copy that fails leaves half a file

**How it shows.** A `COPY` with `overwrite_or_ignore` or `use_tmp_file false` fails midway. It raises, and 8 MB of its rows have replaced the old file.

**Cause.** DuckDB closes the file after it has caught its own error, and before Python has one.

**Fix.** None exists: see [the proof and the attempts to refute it](../../fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart). The manual says to copy to a new path.

**Test.** The case of this name, expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `history_has_the_file_that_a_failed_duckdb_copy_replaced` asserts that.

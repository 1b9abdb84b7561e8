# DuckDB's export lacked its schema

**How it showed.** `EXPORT DATABASE` succeeded without `schema.sql` and `load.sql`. It warned, and the process exited with 1.

**Cause.** DuckDB drops those two files unclosed, and Plait saved no dropped file.

**Fix.** An fsspec file that is dropped with no exception in sight is created exclusively, so it replaces nothing. Over an older dump the two scripts are
kept for `plait lost`, with the warning and the exit code. The statement cannot be made to fail, since nothing that a finaliser raises reaches it.

**Test.** The case of this name, and `test_a_dropped_file_is_saved_only_where_it_replaces_nothing`.

# An unsaved file's bytes were dropped while the site refused writes

**How it showed.** At a full quota or in an outage, `close` raised and said that the bytes could not be kept. They were then gone.

**Cause.** The only place for them was the site that had just refused them.

**Fix.** The one function that keeps bytes falls back on a private file in `TMPDIR`, and its message names that file.

**Still open.** [The bytes that a large file has sent](a_large_file_that_fails_in_an_outage_is_kept_whole.md).

**Test.** The test of this name in `tests/test_unsaved_files.py`.

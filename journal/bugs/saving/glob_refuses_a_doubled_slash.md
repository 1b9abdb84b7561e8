# `glob` found nothing for a pattern with a doubled slash

**Found by** a comparison with fsspec's local file system.

**How it showed.** `c/d//*.txt` gave `[]`, though the files were there.

**Cause.** fsspec lists `c/d`, and matches the names against the pattern as it was spelled.

**Fix.** A pattern with an empty part, `.` or `..` is refused, as such a path is.

**Test.** `test_glob_refuses_what_exists_refuses`.

# Mode "x" hid a file or a link above it

**Found by.** An independent test of Python and fsspec.

**How it showed.** The parent's name had become a file or a link while the file was open. The close made it a directory again.

**Cause.** The close looked only at the path that the open had found.

**Fix.** It follows the whole name [under its claim](../../looks-under-claims.md).

**Cost.** None.

**Test.** `tests/faults/clients/mode_x_makes_no_directory_in_a_files_or_a_links_place.py`.

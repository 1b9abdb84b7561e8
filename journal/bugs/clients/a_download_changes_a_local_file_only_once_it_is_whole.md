# fsspec's `get` emptied a local file before it had the new bytes

**Found by.** A reading of the code.

**How it showed.** A download that failed left part of the new file in place of the old one.

**Cause.** Only a new local file was written under a temporary name.

**Fix.** Every regular file is. It is then copied into the old one, since a rename [misses a file that is open](a_download_reaches_a_temporary_file_that_is_open.md). Pipes, devices and `/dev/fd/N` are written through.

**Still open.** A kill or a full disk in that local copy still leaves a part.

**Cost.** Room for both versions during the download.

**Test.** `tests/test_fsspec_copies.py`.

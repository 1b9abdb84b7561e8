# `os._exit` lost the bytes of open files without a word

**How it showed.** A program wrote to a Python file and called `os._exit`. The file was neither saved nor kept, and nothing warned.

**Cause.** `os._exit` runs no handler. Plait wrapped it only in workers of `multiprocessing`, since other callers want to end at once and with their own status.

**Fix.** It is wrapped in every process. Outside a worker the status stays, the site gets 2 s to keep the bytes, and then [a local file](a_local_file_gets_the_bytes_that_the_site_refuses.md) gets 2 s.
With no open file there is no wait.

**What no library can catch.** `SIGKILL`, C's `_exit`, and a reference to `os._exit` from before the import. Only a round trip in each `write` would keep those bytes, which were never confirmed.

**Test.** The test of this name, and `test_os_exit_does_not_wait_out_a_silent_site`, in `tests/test_unsaved_files.py`.

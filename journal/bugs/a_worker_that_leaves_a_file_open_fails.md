# A worker that left a file open ended with 0

**Found by.** A review of the manual, which stated it as a limit.

**How it showed.** A forked `multiprocessing` worker wrote a file and did not close it. The file was not saved, and the worker's
exit code was 0.

**Cause.** Such a worker ends with `os._exit`, which runs neither finalisers nor the C library's exit handlers.

**Fix.** Importing `plait` wraps `os._exit`, which names the file and turns 0 into 1. Code that took the function before that
import, or calls `_exit` in C, still escapes. A pool does not look at its workers' exit codes, so there only the message shows.

**Test.** The test of this name in `tests/test_processes.py`.

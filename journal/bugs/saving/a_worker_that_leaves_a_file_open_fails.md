# A worker that left a file open ended with 0

**Found by.** A review of the manual, which stated it as a limit.

**How it showed.** A forked `multiprocessing` worker wrote a file and did not close it. The file was not saved, and the worker's
exit code was 0.

**Cause.** Such a worker ends with `os._exit`, which runs neither finalisers nor the C library's exit handlers.

**Fix.** In a worker, Plait wraps `os._exit`, which names the file and turns 0 into 1. Doing that in every process was tried: it
changed the status of programs that call it on purpose, and which lose local buffers too. There it [only keeps and warns](os_exit_keeps_open_files_and_its_status.md). A pool does not look at its workers' exit codes, so there only the message shows.

**Test.** The test of this name in `tests/test_processes.py`.

# `plait run` succeeded though its error output went to a file under the mount

**Found by.** A review of the fix for standard output.

**How it showed.** `plait run c work -- job 2> work/err` exited with 0, and `err` was on the local disk and not in the container.

**Cause.** [The check](../saving/run_saves_or_fails_for_output_redirected_into_its_directory.md) looked at standard output alone.

**Fix.** It looks at every descriptor that is open for writing. A log or lock file that was meant to be local must now lie
elsewhere. A file that another process opens, as `| tee work/out` does, is not the run's to see.

**Test.** The test of this name in `tests/test_run.py`.

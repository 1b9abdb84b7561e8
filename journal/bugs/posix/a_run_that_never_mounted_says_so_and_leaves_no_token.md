# A run that never mounted gave a command's code, or left an old token

**Found by** an independent test of `plait run`.

**How it showed.** A missing client file gave exit code 1. An empty `--after` left the earlier run's token file.

**Cause.** Both failures came before the code that maps errors to 125 and removes the token.

**Fix.** The client file's error gives 125. A command line that is refused still clears the token file that it names.

**Test.** `tests/faults/posix/a_run_that_never_mounted_says_so_and_leaves_no_token.py`.

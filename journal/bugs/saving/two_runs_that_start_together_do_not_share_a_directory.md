# Two runs mounted on one directory

**Found by** an independent test of `plait run`.

**How it showed.** A job exited 0 with its output in the other job's container.

**Cause.** Both found the directory free, then connected, and then mounted.

**Fix.** From before that look until it has mounted, the process holds an abstract socket that is named after the directory and
the mount namespace. A second gets 125 at once. A `flock` on the directory would meet users' own locks, and on a shared file
system other machines'. Processes that share a mount namespace and not a network namespace can still race.

**Test.** `tests/faults/saving/two_runs_that_start_together_do_not_share_a_directory.py`.

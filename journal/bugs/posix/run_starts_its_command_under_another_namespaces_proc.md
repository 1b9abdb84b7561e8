# `plait run` said that its command was missing under an outer namespace's `/proc`

**How it showed.** After `unshare --pid --fork` without `--mount-proc`, `plait run … -- true` exited with 127.

**Cause.** It looked for its children in `/proc` under the number that it has in its own namespace, and any error before the start passed for the command's.

**Fix.** It takes its own number and its children's from `NSpid`, which has them for each namespace. A kernel that keeps no list of children has `/proc` scanned for them; no test covers that.
Only the failure to start the command gives 126 or 127.

**Test.** `test_it_waits_in_a_container_whose_session_began_outside[outer proc]` in `tests/test_run.py`.

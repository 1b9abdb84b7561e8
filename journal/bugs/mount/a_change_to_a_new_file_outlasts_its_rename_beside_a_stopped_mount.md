# A new file's `chmod` or `truncate` vanished beside a rename

**Found by.** An independent test of the clients.

**How it showed.** A mount created a file and kept it open, while a mount that had listed the directory was stopped. Python renamed the file as the creator changed it by path. `chmod`, `truncate` and `setxattr` succeeded and changed nothing. An `open` with `O_TRUNC` and without `O_CREAT` brought the old name back.

**The promise.** Such a change comes [wholly before or after a rename](../../../docs/mount.md#what-it-promises) of its file.

**Cause.** `claim_to_change` took no claim if `has_claim` said that the file still had its creator's. `keep_claim` releases that after 2 ms, but forgot it only once `announce_new` had ended, which waits up to 2 s for the directory's leases. The pump skipped `follow_truncations` on the same word.

**Fix.** A claim counts only until its release begins. A change that finds it held borrows it, which puts off the release until the change is stamped, and hears whether it was lost. A later change takes a claim of its own.

**Not chosen.** To correct only `has_claim` would leave the moment between that question and the write. To take a new claim always would cost each file of `tar` or `cp -p` a round trip.

**Cost.** A change that comes while the file is still being announced takes one more claim. That was not measured.

**Test.** The case of this name. Before the fix it missed 14 of 14 changes, and after it none of 85.

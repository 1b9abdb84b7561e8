# A new file's `chmod` or `truncate` vanished beside a rename

**Found by.** An independent test of the clients.

**How it showed.** A mount created a file and kept it open, while a mount that had listed the directory was stopped. Python renamed the file as the creator changed it by path. `chmod`, `truncate` and `setxattr` succeeded and changed nothing. An `open` with `O_TRUNC` and without `O_CREAT` brought the old name back.

**The promise.** Such a change comes [wholly before or after a rename](../../../docs/mount.md#what-it-promises) of its file.

**Cause.** By reading: `claim_to_change` takes no claim if `has_claim` says that the file still has its creator's. `keep_claim` releases that after 2 ms, but forgets it only once `announce_new` has ended, which waits up to 2 s for the directory's leases. The pump skips `follow_truncations` on the same word.

**Fix.** Open.

**Test.** The case of this name, expected to fail.

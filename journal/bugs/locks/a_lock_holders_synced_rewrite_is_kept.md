# A lock holder's synced write was lost within one site

**Found by** an independent test of the mount.

**How it showed.** A program opened a file with `O_TRUNC` and locked it, and another mount saved the file. The holder's `write`, `fsync` and `close`
succeeded, and its bytes were gone in 16 files of 20. With `ftruncate(0)` first, 13 were empty.

**Cause.** Such a holder goes on after others' rewrites, but named the last one that its mount had cached. A newer one made the write void.

**Fix.** Each of its writes and truncations first catches up with what other mounts have closed. A rewrite that is neither closed nor published
is concurrent, and the write counts as having come before it.

**Cost.** A round trip within the site for each write of a program that holds a lock on a file which it opened with `O_TRUNC`.

**Test.** The case of this name, and `a_lock_holders_write_outlasts_a_waiter_that_has_given_up`.

# A killed program with 4,000 locks takes minutes to end

**Found by** an independent test of locks.

**How it showed.** A program had 4,000 files open for writing and locked. It was still there 60 s after `SIGKILL`. With 4,096, the mount was still closing them after 11 minutes, and could not be unmounted.

**Cause.** Closing a writable file calls `confirm_locks`, which asks about all of the mount's locks and rebuilds the list of grants for each answer. The total work is cubic in the number of locks.

**Fix.** An answer looks up only its own grant. A close asks about all locks only if its file has writes since that was last done, and otherwise
about that file's.

**Test.** `tests/faults/locks/killed_holder_of_many_locks_ends.py`.

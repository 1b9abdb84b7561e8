# A lock is still held just after its file is closed

**Found by** an independent test of the mount.

**How it showed.** A program closed a locked file while its mount had other writes under way. After `close` had returned, a try in another
mount got `EAGAIN`, which HDF5 and `flock -n` take for a failure.

**Cause.** `flock` and OFD locks end when the kernel releases the file, which is after `close` has returned, and the mount first drains all
of its writes. A short wait hides 30 ms of that for `flock`, and nothing for OFD locks.

**Fix.** Each close of a file that has a lock tells the panel that the lock may be about to end. A try that meets this waits for the release, or until the
mount takes it back after 0.25 s. It waits only for the first close that it meets, so a holder that starts children all the time does not keep it waiting.
Such a close costs one more trip. `F_GETLK` does not wait.

**Test.** `tests/faults/locks/a_lock_is_free_once_its_file_is_closed.py`, and its variant `ofd`.

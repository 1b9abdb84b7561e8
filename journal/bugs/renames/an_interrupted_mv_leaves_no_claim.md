# Ctrl-C of `plait mv` left its claim behind

**Found by.** A review of the fixes for renames.

**How it showed.** After Ctrl-C during the move of a large directory, an `fsync` below it waited for 9.8 s.

**Cause.** The process died of the signal while it had claimed both names, so writers waited out the lease.

**Fix.** The command drops its work and closes its session, for at most 2 s, before it dies of the signal. A move that is dropped,
there or by `KeyboardInterrupt` in Python, also announces itself before its claims end, since it may have been queued. A move that
is killed, or needs more than those 2 s to send what it has queued, still keeps its claims for the lease.

**Test.** The case of this name.

# A job could start no program while its site was down

**How it showed.** In one of 19 runs of `a_rename_outlasts_a_restart_of_its_site`, nothing was acknowledged for 30 s and calls failed. Random restarts under a mount showed the same about once in 100.

**Wrong guesses.** A port that another connection had taken, a session's doubled time limits, a stuck roundup, and the test machine's disk. The nodes' logs then showed that they had not been started.

**Cause.** The test's threads write files while its main thread runs `plait dev start`. The child inherits their descriptors and closes them before its `exec`. The mount took that for a `close`, and waited for the site
that the child was to start.

**Fix.** A flush that has waited for 50 ms looks at its caller. It ends if that is a new process which has written nothing, and is in `close_range`, as Python's children are. Its parent's own `close` waits as before.
A child that closes its descriptors one by one or leaves that to `exec`, or that the mount may not trace, still waits.

**Test.** The case of this name.

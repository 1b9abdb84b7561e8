# `O_EXCL` found a name that another mount had removed

**Found by.** an independent test of the mount.

**How it showed.** `open` and `openat2` gave `EEXIST`, and `openat` did not.

**Cause.** A look-up trusted a cached hit unless it recognised the caller's system call.

**Fix.** [Every look-up asks](a_script_that_was_just_closed_runs_in_another_mount.md). Recognising the call now only saves a round
trip.

**Test.** The case of this name.

# `cp -r --delete` into a mount deleted its own source

**Found by.** An independent test of the clients, used together.

**How it showed.** `plait cp -r --delete plait://c/run/final MOUNT/run` exited with 0, and had deleted `run/final` and all else in `run`.

**Cause.** Only an upload looked for an overlap by way of a mount.

**Fix.** A download does too, unless it reads a snapshot or the past, which no delete can harm.

**Cost.** None.

**Test.** `tests/faults/saving/cp_delete_refuses_a_target_that_holds_its_source_through_a_mount.py`.

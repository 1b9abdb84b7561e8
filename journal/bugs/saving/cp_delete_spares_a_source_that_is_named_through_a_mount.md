# `cp -r --delete` deleted its own source

**Found by.** An independent test of the commands.

**How it showed.** `plait cp -r --delete MOUNT/run/in plait://c/run` left no file at either place in 15 of 15 copies. Eight exited with 0.

**Cause.** Only two remote paths were checked for overlap.

**Fix.** An upload that deletes reads the kernel's table of mounts, bind mounts included, and refuses as two remote paths do.

**Cost.** A mount of another cluster's container with the same name counts too.

**Test.** `tests/faults/saving/cp_delete_spares_a_source_that_is_named_through_a_mount.py`.

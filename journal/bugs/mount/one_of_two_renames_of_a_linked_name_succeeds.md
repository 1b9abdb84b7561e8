# Two mounts renamed one name of a hard link, and both succeeded

**Found by.** The seeded test of serial orders, with seed 1 on a busy machine.

**How it showed.** `b` and `c` were one file. Two mounts renamed `b` to `a` at once, and neither got `ENOENT`.

**Cause.** The kernel looks up the source and then the target. The other mount's rename came between the two, so both gave one inode. For that the kernel reports success, and sends no request.

**Fix.** When a renaming thread finds the same inode under a second name, the mount looks at the first again. If that has gone, the target gets an inode of its own, so the rename arrives and is judged under its claim.

**Not chosen.** `ESTALE` from the look-up would use up the kernel's only second try. To join no names in a rename's look-ups would change inode numbers in plain use.

**Left.** The mount must be able to trace the caller: `test_one_of_two_untraced_renames_of_a_linked_name_succeeds` is expected to fail. To treat each untraced look-up as a rename's was not tried. It would give a plain `stat` of two names two inode numbers, and all callers outside the mount's PID namespace have one thread number. The target also keeps its inode if that has lost all its other names in the same moment.

**Cost.** Each look-up of a linked file reads the caller's system call.

**Test.** `test_one_of_two_renames_of_a_linked_name_succeeds`, which failed in 4 of 4 runs.

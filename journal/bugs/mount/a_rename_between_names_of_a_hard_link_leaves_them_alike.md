# A rename between two names of a hard link leaves them with different bytes

**Found by.** An independent test of hard links.

**How it showed.** At one sound site, a program had `a` open when another mount linked it as `b`, and then appended `two`. A second program appended `three` to `b`, and a third mount renamed `b` onto `a`.
All calls succeeded. `a` then had `one two three` and `b` had `one three two`. Later appends reached both and mended nothing, and `plait conflicts` listed nothing.

**The promise.** [A change through a mount reaches all names](../../../docs/mount.md#hard-links), and concurrent appends have one order.

**Cause.** Since `3e8fbdeb`, `prepare_rename` has `level_for_removal` append what `b` lacks and give it the history of `a`. That is right only if `a` then goes. But `are_one_file` comes next, and ends the rename.
Names with one history are never compared again.

**Fix.** The rename asks whether the two are one file before it catches anything up. It asks if either is known to be linked, which costs such a rename one look.

**Left.** [A removal that is killed](a_killed_removal_leaves_a_hard_links_names_alike.md).

**Test.** The case of this name.

# `inotify` reports no change that another mount made

**Not built.** No promise covers it.

**Cause.** The kernel raises events for the calls that pass through it, and no FUSE notice raises one for a new or changed file.

**A way exists.** The mount could repeat each of the others' changes as [a call of its own](../../mount-own-calls.md), and answer that without writing anything. The kernel would raise the events, as it does for any program in the mount.
But nothing tells the mount who watches. It would have to follow every change in the container and make a call for each in a directory that the kernel knows. To repeat a creation, it must also tell the kernel for a moment that the name is free,
and fanotify would name the mount as the writer. That is a feature with a cost for all mounts, and `plait watch` gives the same changes today.

**Test.** None.

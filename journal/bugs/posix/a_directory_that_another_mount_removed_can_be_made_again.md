# `mkdir` below a removed directory gave `ESTALE`

**Found by.** an independent test of the mount.

**How it showed.** `Path.mkdir(parents=True)` failed seconds after another mount had removed the parent.

**Cause.** The kernel kept the parent's name, and `mkdir` does not resolve its path again after `ESTALE` from the last look-up.

**Fix.** [The kernel keeps no name](a_file_that_took_a_directorys_name_can_be_used_in_every_mount.md). A name in a directory that
was removed, and not moved, gives `ENOENT`, as on a local disk.

**Test.** The case of this name.

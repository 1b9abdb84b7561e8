# `ftruncate` emptied a hard link that another mount had just saved

**Found by** an independent test of the mount.

**How it showed.** Another mount saved the second name of an open file. The program's `ftruncate(0)`, `write`, `fsync` and `close` succeeded, and that name was empty, five times of five.

**Cause.** [The check](a_truncation_spares_what_another_mount_has_just_saved.md) asked only about the first name, though a change goes to all.

**Fix.** It asks about every name, so the program gets `ESTALE`. That costs a linked file's `ftruncate` another round trip within the site.

**Test.** The case of this name.

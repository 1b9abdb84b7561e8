# A truncation reached only one name of a hard link

**Found by.** The seeded test of serial orders, with seed 3 in CI. A loop of that game showed it once in 436 runs.

**How it showed.** `a` and `d/a` were one file. A mount that had never looked up `a` opened `d/a` with `O_TRUNC`, and another mount then emptied the file too. The first mount's `truncate` succeeded, and `a` kept its old size.

**Cause.** A rewrite has no key until it is sent, and the inode then takes that in under each name for which the cache says that the operation began the file. The cache said so only where it knew the file. So `a` kept the stand-in, which sorts above every key, and no later rewrite replaced it while the file was open. Writes at offsets went on naming the mount's own rewrite there, and were void.

Two things hid it. An `fsync` or `close` catches the names up, and a mount that knows both names reads by the fuller.

**Wrong guess.** The second read was right, so it looked like a write that was announced under only one name.

**Fix.** The cache notes a rewrite under each of its names, whatever it knows of them. It costs nothing.

**Test.** `test_a_truncation_reaches_a_name_that_the_mount_has_emptied_without_looking_it_up`, which needs no race.

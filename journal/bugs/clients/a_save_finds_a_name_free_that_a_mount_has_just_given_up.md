# A save was refused for a directory that was just removed

**Found by.** An independent test of the clients.

**How it showed.** After a mount's `rmdir` had returned, fsspec's mode `"w"` raised `IsDirectoryError` for that name, within three tries. So did `pipe` and `writer`. After an `unlink`, a session's `mkdir` raised `ExistsError`,
and a `pipe` below the name `NotDirectoryError`. fsspec's `mv` missed a source that was just made, and made a removed directory again to move a file into it.

**The promise.** Of two [changes of name](../../../docs/locks.md#changes-of-name) at a site, the later finds what the earlier did.

**Cause.** As for [`makedirs`](fsspec_makes_a_directory_that_a_mount_has_just_removed.md), whose second look these calls lack: they go by a first one that has only what is published.
A session's `mkdir` looks beside its claim, but `acquire_and_look` takes `Exists` from that look as final.

**Fix.** A refusal counts only after [a second look](a_write_follows_no_link_that_a_mount_has_just_removed.md). fsspec's `mv` makes its plan once it has the writes that have returned.

**Cost.** A refusal asks every node once. So does each `mv`, which took 18 to 19 ms, against 13 to 15.

**Test.** The case of this name, and `fsspec_moves_a_file_that_a_mount_has_just_made`.

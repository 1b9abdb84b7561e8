# fsspec's mode "a" and `symlink` replaced a directory that was just made

**Found by.** An independent test of the clients.

**How it showed.** After a mount's `mkdir` had returned, fsspec opened that name with `"ab"`, and a file took the directory's place with no error, within four tries. It replaced a new
symbolic link to a directory too. A session's `symlink` likewise replaced a new directory.

**The promise.** fsspec [never puts a file in a directory's place](../../../docs/concepts.md#plain-writes). Neither call is a plain write. Of two [changes of name](../../../docs/locks.md#changes-of-name), the later finds what the earlier did.

**Cause.** Both look at what is published, and then write with no claim. `Session::appender` makes a missing file by a plain append. `_place_to_make` looks again only at a name that seems taken.

**Fix.** Both look and write under a shared claim of the name. So do `truncate` and fsspec's `touch`, which had the same fault.

**Cost.** They need most of the name's voters. Each took 0.5 to 3 ms longer, in [the same runs](a_write_follows_no_link_that_a_mount_has_just_removed.md).

**Test.** The case of this name.

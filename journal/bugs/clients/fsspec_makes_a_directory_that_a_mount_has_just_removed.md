# fsspec's `mkdir` took a name that was just given up for taken

**Found by.** An independent test of the clients.

**How it showed.** After a mount's `rmdir` had returned, fsspec's `mkdir` of that name raised `ExistsError`, within two tries.

**The promise.** Of two [changes of name](../../../docs/locks.md#changes-of-name) at a site, the later finds what the earlier did.

**Cause.** `makedirs` gives up at a first look, whose view has only what is published. `create` looks again with all that is acknowledged.

With `exist_ok`, it returned and made nothing, in 58 of 60 rounds. A session's `symlink` failed likewise.

**Fix.** All of them share `create`'s second look.

**Cost.** `makedirs` of an existing directory, and a `symlink` that replaces a file, wait until the site shows the writes that have returned.

**Test.** The case of this name.

# A mount missed an object that S3 had just put into a new directory

**Found by.** An independent test of the clients.

**How it showed.** A mount had looked for `run/out` in vain. After an S3 put of `run/out/result` had returned, the mount's `unlink` of it gave `ENOENT`, as did a rename.
After a session's `mkdir` or fsspec's `pipe`, the mount's `rmdir`, `rename` and `chmod` of that name failed likewise. It lasts for milliseconds.

**The promise.** Of two [changes of name](../../../docs/locks.md#changes-of-name) at a site, the later finds what the earlier did. [The mount's page](../../../docs/mount.md#caching) excepts only puts and deletes from Python or a command.

**Cause.** By reading: `tell_mounts` recalls the lease on the key's own directory, and none on the one in which that directory comes into being. A session's `mkdir` recalls nothing.
The kernel's look-up is answered under the lease, so the removal never reaches its claim.

**Fix.** A write [tells mounts](../../one-present.md#mounts) of each directory that it brings into being, as of any other name.

**Test.** The case of this name, and `every_interface_sees_what_another_has_finished`.

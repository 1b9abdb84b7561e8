# One node's death failed an unlock with `EIO`

**Found by.** An independent test of the clients.

**How it showed.** Programs in two mounts took turns with `flock`. One of three nodes was killed and started again, each time after `health --strict` had passed. Within 12 kills in each of six runs, an unlock failed with `EIO`, and the mount logged "a lock has expired, and another session may have it". In runs that compared the file with a local one, no write was missing.

In one of two runs with SQLite in place of `flock`, three inserts failed after 34 kills: two with `SQLITE_IOERR_FSYNC`, and one with `SQLITE_IOERR_DELETE` though its row was stored. That may have another cause.

**The promise.** Locks hold [also when a node is lost](../../../docs/locks.md).

**Cause.** Not traced. The release may reach the voters before the home node dies, and then be sent again. Voters that no longer know the grant make `Poll::tally` answer `Lost`.

**Fix.** Open.

**Test.** The case of this name, expected to fail.

# One node's death failed an unlock with `EIO`

**Found by.** An independent test of the clients.

**How it showed.** Programs in two mounts took turns with `flock`. One of three nodes was killed and started again, each time after `health --strict` had passed. Within 12 kills in each of six runs, an unlock failed with `EIO`, and the mount logged "a lock has expired, and another session may have it". In runs that compared the file with a local one, no write was missing.

In one of two runs with SQLite in place of `flock`, three inserts failed after 34 kills: two with `SQLITE_IOERR_FSYNC`, and one with `SQLITE_IOERR_DELETE` though its row was stored. That may have another cause.

**The promise.** Locks hold [also when a node is lost](../../../docs/locks.md).

**Cause.** Two programs of one mount share a session, so one's release and the other's want can be on their way together. Both reached the voters, and the home node died.
The session sent both again. The voters knew only the new grant by then, and answered the release with `Unknown`.

**Fix.** A voter remembers the grants of the last hold that stood until its release, and confirms a repeated release of those. It changes no hold. That costs 24 bytes for each entry.

**Test.** The case of this name.

**SQLite's errors are open.** They did not repeat on the unfixed build in three runs of 18 kills, with three mounts contending for four databases, so they have no test.
Reading suggests a cause. Contention splits the votes, so a bare majority grants a lock. The home node is one of them, and dies before it has brought the outvoted node into line.
One `Yes` and one `Unknown` then count as `Lost` after 1.5 s. `Table::adopt` also forgets a hold's earlier grants, which writes on their way may name.
An attempt had `Polls` keep back a grant on a file until every voter that is up had it, for 500 ms at most, and had `adopt` keep those grants. It compiled, but has not run.

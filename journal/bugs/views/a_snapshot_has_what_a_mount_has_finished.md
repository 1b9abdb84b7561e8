# A snapshot lacked what a mount at its site had just finished

**How it showed.** After a job's `close` and `rename` had returned, 16 of 20 snapshots had the folder's old name.

**Cause.** A mount's calls return once they are acknowledged. A new session, and a snapshot, started from the published cut.

**Fix.** Both [ask the site](../../one-present.md#readers) for the container's writes that have returned.

**Test.** The case of this name.

# Nodes let any writer dismiss another's lost write

**Found by** a review of the known issues (K152).

**How it showed.** By reading: a client that wrote its own messages could dismiss another user's unsaved file, which freed its bytes. It could also keep an empty file under the same record.

**Cause.** Only the client library compared the users, since a write never read the index.

**Fix.** The node holds a dismissal while it asks the index for the write's log, and for that log's user. The same goes for a delete of misplaced files or old copies.
An unsaved file's record ends with its session's id, which the node checks.

**Cost.** Unless an administrator makes it, a dismissal takes two reads, and a node checks one at a time.

**Test.** The one of this name in `crates/cli/tests/access/dismissals.rs`.

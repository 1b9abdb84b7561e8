# Denied writes ended a reader's session

**Found by** an independent test of the Python client.

**How it showed.** With read-only credentials, reads raised `DeniedError` after a denied `put_many` and `upload`.

**Cause.** Each denial dropped one operation and sent thousands again. That took so long that the session moved to another node,
where a refusal leaves it unknown whether the first node stored the write.

**Fix.** A denial drops all queued writes at once. The node's welcome also says that the credentials allow no write, so a denial
leaves no doubt even after a move.

**Test.** `tests/faults/refusals/a_refused_write_leaves_a_readers_session_usable.py`, and `crates/protocol/tests/session.rs`.

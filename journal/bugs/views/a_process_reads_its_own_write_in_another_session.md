# A process missed its own write in another session

**How it showed.** `put` in one session, and then `exists` in another, gave false.

**Cause.** Each session had a past of its own.

**Fix.** The sessions of a process [share their past](../../one-present.md#one-process).

**Test.** The test of this name, and the two after it, in `tests/test_processes.py`.

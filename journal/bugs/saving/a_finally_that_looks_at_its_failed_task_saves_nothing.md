# A `finally` that awaited its failed task saved half a file

**Found by.** An independent test of the fixes.

**How it showed.** It asked an asyncio task for its result again, wrote a last byte and closed the file, which was saved.

**Cause.** The task raises with the traceback that it has stored. That lacks the handler's frame, so the `finally` passed for an
`except`.

**Fix.** If no frame of the traceback is running, the handler is the innermost frame that stands in one.

**Test.** The case of this name.

# A retry saved half a file if an `except` block has called it

**Found by** an independent test of the fixes.

**How it showed.** [That retry loop](a_retrys_shielded_close_saves_no_half.md) runs under another handler, and its half replaces the old file.

**Cause.** The handler that opened the file was spared until a write came from outside all handlers, and under a fallback none does.

**Fix.** That handler is spared only while it handles an exception that the opening saw. The tracking of writes for this is deleted.

**Test.** The case of this name.

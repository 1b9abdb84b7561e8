# pyarrow's `copy_files` succeeded at a quota, and saved nothing

**Found by.** An independent test of the clients.

**How it showed.** The call returned, and the process exited with 0.

**Cause.** A small file is sent by its `close`. Arrow calls that on a thread of its own, and drops the error. With pyarrow 27 the call also
returns for a file system in memory whose `close` raises.

**Fix.** A `close` that fails with no Python code to raise to warns, and fails the process. The call still returns: only Arrow can
change that. A program that catches such an error from another of Arrow's writers now exits with 1, unless it saves that file
later.

**Refuted since.** [A fix is left to try](../../no-fix.md#pyarrows-copy_files).

**Test.** The case of this name.

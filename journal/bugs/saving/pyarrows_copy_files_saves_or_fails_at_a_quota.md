# pyarrow's `copy_files` succeeded at a quota, and saved nothing

**Found by.** An independent test of the clients.

**How it showed.** The call returned, and the process exited with 0.

**Cause.** A small file is sent by its `close`. Arrow calls that on a thread of its own, and drops the error. With pyarrow 27 the call also
returns for a file system in memory whose `close` raises.

**Fix.** A `close` that fails with no Python code to raise to warns, and fails the process. A program that catches such an error from
another of Arrow's writers exits with 1, unless it saves that file later.

That the call itself could not be made to fail was [refuted](../../no-fix.md#pyarrows-copy_files). Plait wraps the two functions that `copy_files` looks up
at each call. They get a stand-in for the target file system, whose files report a failed close to that call alone.

**Cost.** It leans on two private names of pyarrow, and adds an import hook for `pyarrow.fs`.

**Test.** The case of this name with `call`, and `test_pyarrows_copy_raises_the_error_of_a_close`.

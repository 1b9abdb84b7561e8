# A write after `O_TRUNC` destroyed the file that had replaced its own

**Found by.** An independent test of the mount.

**How it showed.** One mount's `open(x, O_TRUNC)` returned, another's `mv tmp x` returned, and the first wrote and closed with success.
The renamed file's bytes were gone in 47 of 60 tries. A plain `O_CREAT` could blend the two files.

**Cause.** `open` only queued the operation that begins or rewrites the file. That goes to whatever has the path, and it got its key 5 ms or more later, above the rename's.

**Fix.** `open` returns once that operation is announced, so another mount's later change sorts above it whatever the clocks say.
An exclusive creation only waits for its key, since its claim holds renames back.

**Cost.** A new small file is no longer one operation. So others can see it empty, a refused one can stay empty, and of two programs that create it at once the
earlier can get `ESTALE`. All three were already so for a program that called `fstat` or took 5 ms.
Two mounts that created one file with `O_TRUNC` together had such an error in 55 of 60 tries, against none before. One whole file won each time, and appenders had no error.

These are medians of 200 times `open`, a `write` of 1,000 bytes and `close`. Debug builds took turns at one site of three nodes, on a very busy machine.

| Flags | Before | After |
| --- | --- | --- |
| `O_CREAT` and `O_TRUNC`, a new file | 7.5 ms | 15.1 ms |
| `O_EXCL` | 9.2 ms | 15.6 ms |
| `O_TRUNC`, an existing file | 12.1 ms | 14.9 ms |

**Test.** The case of this name in `tests/faults/renames`.

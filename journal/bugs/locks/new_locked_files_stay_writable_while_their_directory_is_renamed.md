# A mount's own rename made a new, locked file stale

**Found by.** A developer, by reading.

**How it showed.** A program created and locked files, and renamed their directory. Writes to them then failed with `ESTALE`.

**Cause.** The holder looks at such a file again for its identity, and did so without holding the paths. During a rename it found the
old path empty, and took that for someone else's doing.

**Fix.** The look holds the paths, as every other does.

**Test.** The test of this name in `tests/test_locks.py`.

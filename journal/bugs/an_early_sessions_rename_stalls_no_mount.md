# An early session's rename stalls the mounts

**Found by.** an independent test of renames.

**How it showed.** An early session renamed a directory during a backlog. Mounts at its site then waited 30 s and gave `EIO` for
every path below the same outermost directory. Release 0.4.0 does not.

**Cause.** `rename_with_writers` announces the rename under that outermost directory, though it cannot be published until the
backlog has arrived.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.

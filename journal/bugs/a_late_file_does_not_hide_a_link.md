# A late file hides a link

**Found by.** an independent test of renames.

**How it showed.** After `mv run archive; ln -s archive run`, an append from another site arrived, and paths below `run` gave
`ENOENT`.

**Cause.** Its late file lies below `run`, which thereby becomes a directory.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.

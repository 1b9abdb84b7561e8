# `fs.mv("staging/", "final/")` put the files in `final/staging/`

**Found by.** An independent test of the clients.

**How it showed.** The call succeeded, and the files lay one level deeper than on fsspec's local file system, or after `plait mv`.

**Cause.** Any target that ended in `/` was taken for a directory to move into.

**Fix.** As in `plait mv`, a new target is that only if the source has no final `/`.

**Test.** The case of this name.

# fsspec's `checksum` and `ukey` stayed the same for other bytes

**Found by.** An independent test of the clients.

**How it showed.** After a copy over a file of the same size and mtime, `filecache` with `check_files` served the old bytes.

**Cause.** Both were fsspec's hash of `info`, which does not name the version.

**Fix.** They cover the identity of the file's bytes. Each takes two look-ups, from one.

**Test.** The case of this name.

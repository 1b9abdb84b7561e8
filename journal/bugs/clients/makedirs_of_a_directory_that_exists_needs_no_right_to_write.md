# fsspec's `makedirs` refused a reader a directory that exists

**Found by.** An independent test of the clients.

**How it showed.** fsspec's methods act as on a local file system. With credentials that may only read, `makedirs(exist_ok=True)` raised `DeniedError` for a directory that exists through its files. It failed in 4 of 4 runs, and passed once after `mkdir` and twice with the last release.

**Cause.** `makedirs` gives such a directory a record, so that it outlasts its files. That is a write.

**Fix.** For a directory that exists, `makedirs` does without the record if it may not write.

**Test.** The case of this name.

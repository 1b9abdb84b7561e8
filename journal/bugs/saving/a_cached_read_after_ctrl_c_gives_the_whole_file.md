# After Ctrl-C, `simplecache::` served the start of a file as the whole

**Found by.** An independent test of the clients.

**How it showed.** Each later read gave the partial download, with no error.

**Cause.** `get_file` wrote to the final name, which the cache trusts.

**Fix.** A file that `get_file` has made goes if the call fails. A kill still leaves it.

**Test.** The case of this name.

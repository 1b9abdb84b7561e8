# After `os._exit`, a `simplecache::` file's bytes were not kept, and the cache served some of them

**Found by.** An independent test of the clients.

**How it showed.** A job ended with such a file open. Nothing had its 12,000 bytes, and a later read through the same cache gave 8,192 of them in place of the old file.

**Cause.** The wrapper of `os._exit` knew only the native module's files.

**Fix.** It first deals with the process's unsaved cached files. A worker keeps them for `plait lost`. Any other caller wants to end soon, and an upload can take any time, so there the file is flushed and renamed to `plait-unsaved-*` in its folder. The message names it.

**Cost.** None.

**Test.** The case of this name.

# `RWF_NOAPPEND` was ignored

**Found by.** an independent test of the mount.

**How it showed.** The bytes went to the end of a file that was open with `O_APPEND`.

**Cause.** FUSE gives the file's flags and not the call's, and the mount looked at the call only without `O_APPEND`.

**Fix.** It looks at every write's call, which takes some microseconds. [Calls that it cannot see](../../mount-pages.md#rwf_append)
still go by the file's flag.

**Test.** The case of this name.

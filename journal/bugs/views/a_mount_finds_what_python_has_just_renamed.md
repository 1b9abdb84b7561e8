# A mount missed a name that Python had just renamed or created

**How it showed.** A mount polled for a name. Python's `rename` or `create` returned, and the mount's `stat`, `unlink` or `rename` still gave `ENOENT`, in 10 of 24 calls. No release had it.

**Cause.** Only mounts recalled [read leases](../../read-leases.md), though every claimed change had been visible to their look-ups at once.

**Fix.** Whatever tells a name's panel of a write also recalls: the client's rename, its claimed creations, and its appender. Each of those now asks one more panel, beside its release.

**Test.** `tests/faults/views/a_mount_finds_what_python_has_just_renamed.py`.

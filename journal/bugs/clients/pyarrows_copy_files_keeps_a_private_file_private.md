# pyarrow's `copy_files` made a private file's copy readable by all

**Found by.** An independent test of the fixes of fsspec's copies.

**How it showed.** Within a container, `copy_files` gave the mode 644 to copies of files of mode 600 and 755, and dropped their metadata. Before it reported failed closes, it kept both.

**The promise.** A copy [keeps modes and metadata](../../../docs/cli.md#copying), as fsspec's `copy` and pyarrow's `copy_file` do.

**Cause.** `_guard` in python/plait/filesystem/_arrow.py wrapped only the target's file system, which then no longer equalled the source's.
Arrow calls `copy` only between equal file systems. Otherwise it reads the bytes and writes them again.

**Fix.** Equal file systems are passed on as they are. `copy` raises its own errors, so there is no `close` to watch.

**Test.** The case of this name, and `test_pyarrows_copy_within_plait_keeps_modes_or_raises`.

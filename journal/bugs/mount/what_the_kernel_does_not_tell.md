# Three bugs that come from what the kernel does not tell

**Open.** **Found by.** a reading of the manual's limits. Each has a marked test in `tests/test_mount_known_issues.py`. The ideas were reasoned about, and not built.

| Bug | Cause | Idea | Why it fails |
| --- | --- | --- | --- |
| Two mounts hold one directory's `flock` (K46) | FUSE has no request for it. | Poll `/proc/locks`. | The holder is at work before the mount knows. |
| An untraced `RWF_NOAPPEND` write is appended (K55) | At the kernel's size, its request equals an append's. | Turn it back once with `EINTR` if the size is old. | Untraced appends to a shared log would fail all the time. |
| A mapped marker shows before mapped data (K141) | Nothing tells in which order two mappings were changed. | Write all other mappings back first. | An `msync` of the data would then send the marker first. It takes one atomic write to several files. |

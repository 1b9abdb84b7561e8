# An appender's position was wrong where `close_range` is missing

**How it showed.** Under a filter that denies the call, as a kernel before 5.9 does, the position after a lock missed another mount's truncation.

**Cause.** The mount lowers the kernel's size by a `stat` of its own, from a thread that first closed its copy of the FUSE device. Without `close_range` it did nothing.

**Fix.** [Such threads](../../mount-own-calls.md) copy their descriptors before the device is opened, with `unshare` or `close_range`. If both are denied the call is still made,
and a `SIGKILL` during it can leave the process until `umount -f`.

**Test.** The case of this name.

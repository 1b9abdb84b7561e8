# `RWF_NOAPPEND` was ignored

**Found by.** An independent test of the mount.

**How it showed.** The bytes went to the end of a file that was open with `O_APPEND`.

**Cause.** FUSE gives the file's flags and not the call's, and the mount looked at the call only without `O_APPEND`.

**Fix.** It looks at every write's call, which takes some microseconds. For [calls that it cannot see](../../mount-pages.md#rwf_append), the offset tells:
the kernel sends an append at its own size of the file. The mount keeps bounds on that size, and a write outside them is no append.
They must be sure, since an append that was taken for a write at an offset would cover others' bytes. The kernel may take in an answer's size late or never,
and empties the file some time after an `open` with `O_TRUNC` was answered, so only the end of a write raises the lower bound.

**What is left.** An unseen `RWF_NOAPPEND` at a size that the kernel may have counts as an append. At the size that it does have, the two send the same request, so
no mount can tell them apart; the results differ only if another writer has changed the file. For the other sizes within the bounds, the mount could ask the kernel for its size,
but a `stat` can change that after the write has taken its offset. Failing such a write with `EINTR` would be right for both, and would hit plain appends to shared logs. Not built.

**Test.** The case of this name, and `test_an_untraced_write_with_rwf_noappend_goes_to_its_offset` in `tests/test_mount_unseen.py`.

# `O_TRUNC` brings back a name that was renamed or removed

**Found by** an independent test of the mount.

**How it showed.** All calls succeeded. The old path had the new bytes, and the new path the old.

**Cause.** A rewrite goes to its path, and nothing kept the file there between the look and the write.

**Fix.** The change [claims its name and the file's links](../../changes-by-path.md) before it looks. That page has the cost.

**Test.** `tests/faults/mount/an_open_with_o_trunc_does_not_bring_back_a_renamed_name.py`, and `tests/test_mount_serial.py`.

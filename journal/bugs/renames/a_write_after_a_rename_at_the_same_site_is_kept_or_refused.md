# A write after another mount's rename succeeded and vanished

**Found by** an independent test of the mount.

**How it showed.** After `mv` had returned in one mount, `write`, `fsync` and `close` succeeded in another, and the line was nowhere.

**Cause.** The check at `fsync` and `close` used the last published cut, and never asked the panel for a rename that was only announced.

**Fix.** The writer announces, asks the panel and only then looks. It gets `ESTALE`, and the bytes are in one of the [late files](../../late-files.md). That costs a round trip after each amended file.

**Test.** `tests/faults/renames/a_write_after_a_rename_at_the_same_site_is_kept_or_refused.py`.

# A write at an offset that was closed during a rename stayed in a late file

**Found by.** an independent test of renames.

**How it showed.** At one healthy site a job updated a header and closed the file while its directory was renamed. The renamed
file lacked the update.

**Cause.** A renamer repeated only the appends that it had missed, since it [could not see a missed
truncation](a_rename_does_not_mix_two_versions_of_a_file.md).

**Fix.** A renamer claims the name before it reads, and a writer's `close` or `fsync` waits for that claim. So a write is taken along or
refused, and nothing is repeated. [Late files](../../late-files.md#within-a-site) has the costs. Repeating the original operations was turned down: they would
land on top of what others had written at the new name meanwhile.

**Test.** The case of this name.

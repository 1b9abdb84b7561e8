# Placements use up a full site's last reserve, and it then takes no delete

**Found by.** An independent test of the operator's tools.

**How it showed.** Jobs filled two sites in a partition, in containers with six placements. Once the link healed, nodes had no byte free. Every delete then timed out, in every container,
so nothing could make room. The manual says that deletes go on at full disks, and that sites which are all full recover by deletes alone. It takes a partition and full disks.
With limits of 64 MiB, 2 of 2 runs failed, and 0 of 2 in which nothing was placed. Deletes also timed out in single runs with two placements, and with three at 128 MiB.
With six at 256 MiB each node still had 2 MiB or more after the link healed, so large disks may be spared.

**Cause.** By reading: each zone's `DiskState` in `crates/core/src/state/disk_state.rs` takes the disk's last report, less its own writes since. So `takes_foreign` lets every zone
spend the same free room on the other site's backlog, down to the limit itself.

**Fix.** Open. Not tried. By reading, a higher `space_limit` or more disk ends it.

**Test.** `tests/faults/placement/full_sites_with_placements_recover_by_deletes.py`.

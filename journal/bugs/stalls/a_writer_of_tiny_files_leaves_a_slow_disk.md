# A writer of tiny files never leaves a slow disk

**Found by** an independent test of a mount's `mkdir` beside one faulty node.

**How it showed.** One of three nodes took 0.5 s longer for every sync. Jobs that had sessions there then put 10 bytes at a time, one put after another. After 30 s each put still took 1 s, in 5 of 5 runs,
where the other jobs' took milliseconds. The cutter had listed the node as avoided within 2 s. With puts of 4 KiB all jobs left. A mount that makes directories or tiny files stayed slow too. So did jobs under 0.12.0.

**Promise.** Sessions and mounts move off a slow node (docs/guarantees.md). A swamped node loses its writers within a second or two, unless they write large files (docs/internals/architecture.md).

**Cause.** `movable_writers` in crates/core/src/home/write/writes.rs passes over a session that writes under `ACTIVE`, 1,000 bytes a second. An edit counts as 128 bytes beside its data.
So a writer that waits for each small write falls under that once a write takes about 0.14 s: the slower the disk, the surer it stays. One that was busy when the disk slowed still leaves, by its earlier rate.

**Also seen.** After the two other nodes had each had a slow disk for some seconds, all writers were at the third. When that slowed too, it was not avoided for over 20 s.
Its seals were the only ones in the median, and the idle nodes' old delays fade slowly. That has no test.

**Test.** The case of this name.

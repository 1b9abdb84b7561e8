# Incremental backups missed another site's late change for good

**How it showed.** One site changed files in a partition, while the other made a full backup with `tar -g`. No later incremental backup had those changes.

**Cause.** A file's ctime was the time of its last write at its origin.

**Fix.** [It follows the change's arrival](../../ctime.md).

**Test.** The case of this name, also in a new mount and after a restart, and the tests in `crates/index/src/arrivals.rs`.

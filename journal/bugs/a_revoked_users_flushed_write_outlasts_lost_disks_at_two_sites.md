# A revoked user's flushed write stays unshown after two sites lose disks

**Found by** the simulator.

**How it showed.** A user wrote at a waiting site and flushed. The other site was lost, the first was restored, and the user was revoked.
The write was kept, and never showed.

**Cause.** No remaining disk remembers letting the log in. The disks are just as if the user had been revoked before writing.

**Fix.** None yet.

**Test.** `a_revoked_users_flushed_write_outlasts_lost_disks_at_two_sites` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.

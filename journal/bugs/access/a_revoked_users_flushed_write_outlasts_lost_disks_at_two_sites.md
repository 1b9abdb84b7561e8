# A revoked user's flushed write stays unshown after two sites lose disks

**Found by** the simulator.

**How it showed.** A user wrote at a waiting site and flushed. The other site was lost, the first was restored, and the user was revoked.
The write was kept, and never showed.

**Cause.** No remaining disk remembers letting the log in. The disks are just as if the user had been revoked before writing.

**Fix.** None exists without giving up another promise. In a second run the user is revoked at the other site first, and then writes at the waiting one. The other
site is destroyed, and the operator repeats the revocation. The remaining disks and messages are the same as in the first run, and there the write must never show.
No mark can tell them apart, since the restore takes back whatever was stored after the write. Nor can a time on the revocation: in both runs the one that is left is later than the write.

So Plait keeps the write, lists it under `unshown`, and shows it only after `plait admin admit`. That takes the loss of disks at two sites together, where the promise of a flush ends.

**Test.** `a_revoked_users_flushed_write_outlasts_lost_disks_at_two_sites` in `crates/sim/tests/sim/unshown.rs`, which admits the log.

# A disk from before a restore could undo a vouched site's cut

**Found by** the simulator, at seed 5019781.

**How it showed.** Two of three nodes were restored, vouched for, and published a put of a user whose revocation they had forgotten. After a power cut the third returned with its old disk, and the put stayed hidden.

**Cause.** That disk had the higher bar, so the majority's cut was [taken for forsaken](../copies/old_disk_destroys_no_flushed_file.md). Its writes were judged anew, now with the revocation.

**Fix.** Nothing tells which of two such histories is the newer, so the forsaken one is no longer forgotten. The cutter keeps it in memory. What it had shown passes the revocations, and a site that
waits gives no view until it has taken its lanes again, as far as the disks have them. Only its late records are judged anew, and those show once a sweep has found their bytes.

**Left.** If the cutter fails in the few rounds between the nodes' dropping that cut and the next that has its writes, a revoked user's write is withheld again. `plait admin admit` lets it in.

**Test.** The test of this name in `crates/sim/tests/sim/old_disks/vouched.rs`.

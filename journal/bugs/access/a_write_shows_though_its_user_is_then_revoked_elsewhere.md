# A later revocation at another site hides a write that valid credentials made

**Found by.** A developer, while fixing [the same at the writer's site](a_write_from_before_its_users_revocation_shows.md).

**How it showed.** A site waited after a restart, and acknowledged a user's put. She was then revoked by a command that reached
only the other site. The put never showed. It stays on disk, and the status lists it.

**Cause.** Nothing orders the write and the revocation, and a write that may have come after it must not show.

**Fix.** None exists that keeps that promise. Swap the two acts: she is revoked first, and then writes at the waiting site. No
message passes between the sites meanwhile, so each has the same disks in both runs, but for the readings of its clock. Those may
be hours wrong, and may step. Ages by each process's monotonic clock would order the two only if no node restarts before the heal,
and a suspended machine would then let a revoked user's write in. A site that acknowledged nothing while it waits would stop
writes in a partition.

So a person decides: `plait admin admit` lets the log in. It names one log, where a revocation spares all of a key's logs in a lane.

**Test.** The case of this name, which admits the log, and `an_admitted_log_shows_whole_and_in_its_old_place_however_late` in the simulator.

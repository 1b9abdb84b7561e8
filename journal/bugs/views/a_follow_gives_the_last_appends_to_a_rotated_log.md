# A follower missed the last appends to a rotated log

**Found by.** An independent test of the clients.

**How it showed.** An idle `plait tail -f` missed over half of the lines that were written just before a rename. `tail -F` on a
local disk missed none.

**Cause.** The index compared two cuts, and said only that the file had been replaced.

**Fix.** On that answer the follower leases its old cut, and asks for the appends that the put, delete or rename took. Each
restart costs two more round trips, and a read of the old file's records. A file that began and ended between two answers took
[another fix](a_follow_gives_a_log_between_two_rotations.md). An early session skips the last appends, since it has no cut to lease.

**Test.** The case of this name.

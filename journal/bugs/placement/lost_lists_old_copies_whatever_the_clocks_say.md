# `plait lost` leaves out the only copy of a file, if another site's clocks were ahead

**Found by.** An independent test of the operator's tools.

**How it showed.** Arden's clocks were an hour ahead when Brisk was taken away from a container. Brisk was then restored to before that, and acknowledged a put while it was cut off.
Its status said `OLD COPIES`, but `plait lost` there listed nothing and exited 0. The manual says that it lists the files that changed after the site left, and that the next step
is `--delete-old-copies`, which would destroy the file. It takes a wrong clock, and a restore in a partition before the true time has passed that clock's.
2 of 2 runs failed, and 0 of 2 with right clocks.

**Cause.** By reading: `take_away` stores the time of the site's cut as `left_at`, and that follows the fastest clock. `describe` in `crates/client/src/lost/misplaced.rs` lists only files
with a later time. The restored site has never seen that time, and stamps its write earlier.

**Fix.** At first `left_at` was only capped by the clock of the operator's machine. That left a restored site whose own clocks are behind, as the argument `slow` shows.
Now a file is left out only if the old copies also know that another site has published its last write.

**Cost.** One look-up for each older file. Those from the last half second before the backup may be listed though other sites have them.

**Cost.** None.

**Test.** `tests/faults/placement/lost_lists_old_copies_whatever_the_clocks_say.py`.

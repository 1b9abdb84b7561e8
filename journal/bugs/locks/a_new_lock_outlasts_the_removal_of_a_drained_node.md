# Removing a drained node ended locks that were just granted

**Found by.** An independent test of the operator's tools.

**How it showed.** A machine was replaced as the manual says, beside jobs that took locks. At `remove`, a mount lost a lock,
nearly all its jobs got `EIO`, and their queued writes were dropped.

**Cause.** A grant that was under way had a bare majority, with the leaving node in it. The others then had too few witnesses to
vouch for it under the new panels.

**Fix.** A voter also vouches for a hold that nobody doubts, if the nodes that it has heard, and that kept their memory, meet
every majority of the lock's old and new panels. One of those would have known of its end. If a majority of a panel is removed at
once, its holders still lose their locks.

**Test.** `a_lock_that_a_bare_majority_granted_outlasts_the_removal_of_one_of_them` in the simulation. The case that first showed it passes, and is
not kept, since it takes two minutes.

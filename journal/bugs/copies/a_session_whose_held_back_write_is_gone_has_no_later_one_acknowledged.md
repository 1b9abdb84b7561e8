# A session's writes were acknowledged after a lost one, and never showed

**Found by** the simulation (seed 40009383 at `eed5958d`).

**How it showed.** A write was held back at a site that waited, and faults took both of its copies. Its session went on for 12 s. Each write was acknowledged and its recall succeeded, but no view had any of them.

**Cause.** A node ends a session whose own write is in no cut and on no disk. It asked only whether the cut had passed that place in the lane, which it also has if it holds the log back.

**Fix.** It asks whether the cut contains the write.

**Cost.** A write that follows a held-back one in another lane waits for word of that one's copies, as it does behind an unpublished one. That takes up to 2 s after its node starts.

**Test.** `wiped::a_session_whose_held_back_write_is_gone_has_no_later_one_acknowledged` in the simulation.

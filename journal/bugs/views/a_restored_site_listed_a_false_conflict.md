# A restored site listed a conflict with a write that it had shown

**Found by** the simulator (seed 11001422 at `4f8f68ca`).

**How it showed.** A session read another site's file, its own site was restored from old disks, and it then replaced the file. `plait conflicts` listed the two writes.

**Cause.** Each write records how much of the other sites its site shows. The restored site still waited for its data, and gave the times of its old cut.

**Fix.** While a site lacks a part of what it is known to have published, its writes record no such times. They are then never the later side of a conflict, so a real one in those seconds is missed.

**Test.** `history::a_write_at_a_restored_site_has_no_conflict_with_what_that_site_had_shown` in the simulator.

# A new or wiped site waited for lost data that no status listed

**Found by** the simulator (seeds 1000060892 and 1000064655 at `98b9276`).

**How it showed.** A wiped site asked another what it showed. That one then lost the newest of it with its disks. The wiped site waited for good, and `declare-lost` found nothing to declare. Since a
waiting site checks no copies, other losses could not be declared either.

**Cause.** Such a site waits for the cuts in the answers that it got. The status listed only what its own past or a digest named.

**Fix.** The status also counts those cuts.

**Test.** `traces_of_loss::a_wiped_site_lists_what_it_waits_for_and_the_other_has_lost` in the simulator.

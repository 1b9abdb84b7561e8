# New renames passed for late, and full sites stayed full

**Found by** the simulation (seeds 9204176, 9210352, 9215220 and 9219732 at `79f33035`).

**How it showed.** After restores and a declared loss, each new rename was held back until its bytes were at the site. A full site cannot fetch them, so the deletes behind it never showed there, and nothing was freed.

**Cause.** The floor had passed writes from a clock that was ahead, and those were then lost. The floor kept their time, and the cut did not. So new stamps lay below the floor's time.

**Fix.** A cut's time is at least the prepared floor's. With that one change, all four seeds pass at that commit.

**Cost.** None.

**Test.** `old_disks::restored::new_writes_sort_above_a_floor_whose_own_writes_are_lost` in the simulation.

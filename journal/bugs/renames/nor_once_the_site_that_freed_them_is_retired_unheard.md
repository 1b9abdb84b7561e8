# A retirement let in a vouched site's rename of freed bytes

**Found by** the simulator, at seed 7000940.

**How it showed.** A restored site was vouched for, and renamed a file whose bytes the other site had freed. It held that back, until the other site was retired unheard.
The rename then replaced a good file with one that nobody could read.

**Cause.** A site took its own bar for the whole truth once it had no other live site. It did the same once any site had told a bar, even a new one that knew only this site's.

**Fix.** Only a site that is as old as this one can tell it the bar. Until then, in any cluster that has ever had two sites, a record passes for late if no site is known to have its bytes.

**Cost.** At the last site, or the first of a cluster that began alone, such a rename waits and is listed where it used to show and fail.

**Test.** The test of this name in `crates/sim/tests/sim/old_disks/vouched.rs`, with and without a successor.

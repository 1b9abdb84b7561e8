# The status said "caught up", and the next restart waited for lost data

**Found by** the simulator (seed 1000020548 at `6ba0434`).

**How it showed.** A site was restored without writes that it had published and not shipped. It caught up with a site that had never heard of them. The only site that had, restarted
meanwhile. Every status then said "caught up". At the first site's next plain restart it heard that other site, and gave no views until an operator declared the range lost.

**Cause.** The status listed as missing what the other sites' digests had shown to the present cutter. A waiting site goes by the stored word of those cuts, which outlasts a cutter.

**Fix.** The status counts that word too, for each site that it hears. The loss is then listed at once, and can be declared while all sites are up.

**Test.** `traces_of_loss::a_loss_that_only_another_sites_disks_know_of_is_listed` in the simulator.

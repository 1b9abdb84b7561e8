# Writes stayed hidden behind records that were declared lost

**Found by** the simulator (seed 1000040853 at `6ba0434`).

**How it showed.** A site had the start of a lost site's large rename, and then lost both disks with that. After `declare-lost`, a snapshot of the renamed files and all writes behind it
stayed held back, with nothing left to declare.

**Cause.** The lane's keeper had read from the last holder that the log was in an unfinished change. It kept that in memory, and so held the log back until the keeper restarted.

**Fix.** When a range is declared lost, a keeper reads the needs of each log again that has one there. It then goes by what a new keeper would find.

**Test.** `traces_of_loss::a_primary_holds_no_log_back_for_records_that_are_declared_lost` in the simulator.

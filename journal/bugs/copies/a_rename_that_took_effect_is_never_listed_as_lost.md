# `plait lost` listed a rename that had taken effect

**Found by.** The simulation, and then a test with paused nodes.

**How it showed.** After a node's pause, entries offered the replaced versions of files.

**Cause.** A resent operation had one copy that showed and one that stayed held back. Pruning took the first, whose row alone told that the second was a duplicate.

**Fix.** Pruning keeps a dead row while another copy of its operation matters. That alone did not pass the case, since the paused node's copy can arrive after the pruning. So a rename or a copy that is sent again says so in its records, and those rows are never pruned.

**Cost.** One row for each such operation.

**Test.** tests/faults/copies/a_rename_that_took_effect_is_never_listed_as_lost.py

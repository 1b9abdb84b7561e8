# An early session's exclusive create can be won again

**Found by** an independent test of locks.

**How it showed.** An early session created a name during a backlog, so its log was held back. The site restarted, cut off from the sender. A second `create` of the name succeeded and replaced the first one's acknowledged file. A backlog of over ten minutes did the same without a fault.

**Cause.** The first write is known only to the voters' memory. `Table::sweep` forgets it after ten minutes, and the roundup after a restart does not wait for held-back logs.

**Fix.** None yet.

**Test.** `tests/faults/locks/an_early_creator_is_the_only_winner.py`, which is expected to fail.

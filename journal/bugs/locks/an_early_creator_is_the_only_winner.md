# An early session's exclusive create can be won again

**Found by** an independent test of locks.

**How it showed.** An early session created a name during a backlog, so its log was held back. The site restarted, cut off from the sender. A second `create` of the name succeeded and replaced the first one's acknowledged file. A backlog of over ten minutes did the same without a fault.

**Cause.** The first write is known only to the voters' memory. `Table::sweep` forgets it after ten minutes, and the roundup after a restart does not wait for held-back logs.

**Fix.** A voter that has not recovered its predecessors' votes, or that has waited ten minutes for a write, asks for a
[proof](../../locks.md#proofs) with each grant. That roundup waits for the container's held-back logs, but not for those that can never show.
After such a restart, locks and exclusive creation in that container wait for the backlog.

**Test.** `tests/faults/locks/an_early_creator_is_the_only_winner.py`, and in the simulation
`a_name_that_an_early_session_has_created_stays_taken_through_a_restart_and_a_long_backlog`.

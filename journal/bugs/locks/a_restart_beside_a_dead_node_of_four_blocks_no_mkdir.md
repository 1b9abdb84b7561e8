# A restart beside a dead node of four stopped most locks

**Found by.** An independent test of the fixes for locks.

**How it showed.** With one node of four dead, another restarted. In two runs, 12 and 18 of 20 exclusive creations then failed,
with an error that named no node.

**Cause.** A panel had three of the four nodes. One with both of those had a single voter with a whole memory, which a grant may
have passed by. It then asked for the [proof of all nodes](../../locks.md#proofs), which the dead one never gives.

**Fix.** A panel at a site of four has all four. Every grant then has three votes, so the two nodes that kept running know of
each, and no proof is needed or given up. It costs one more message and vote for each question. With two nodes down no lock works,
where half of the panels did before; such a site has no majority and publishes nothing.

**Test.** The case of this name, and `locks_work_and_stay_held_when_a_node_restarts_while_another_of_four_or_five_is_dead` in the
simulation.

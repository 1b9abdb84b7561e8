# A full quota does not hold at a node that starts without a majority

**Found by.** A developer, by reading, and then in the simulator.

**How it shows.** Two of five nodes come back after all have stopped. They acknowledge a put into a container that is at its quota.

**Cause.** A node keeps [the last count](a_full_quota_holds_while_the_majority_pauses.md) only in memory, and goes by zero without one.

**Fix.** Each node saves, once a second if it has changed, what it takes each container to hold: the last count and its own writes since.
Saving only the count would give the same room back at every restart. A node without a majority also tells its neighbours its counts, and one that has
not caught up takes the higher, which covers an old or empty disk beside a sound one.

**Cost.** One sync a second at each node while a container with a quota changes, and 512 KiB of slots.

**Not covered.** Two nodes that both have old or empty disks. Waiting for a count would break the promise that any two machines can acknowledge.

**Test.** The test of this name in the simulator, and `further_restarts_without_a_majority_give_no_room_back`.

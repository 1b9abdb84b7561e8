# A full quota does not hold at a node that starts without a majority

**Found by.** A developer, by reading, and then in the simulator.

**How it shows.** Two of five nodes come back after all have stopped. They acknowledge a put into a container that is at its quota.

**Cause.** A node keeps [the last count](a_full_quota_holds_while_the_majority_pauses.md) only in memory, and goes by zero without one.

**Fix.** None yet. Waiting for a count would break the promise that any two machines can acknowledge. Asking the other nodes for theirs helps only if one has kept running.
Left to try: store the last counts, which leaves old and empty disks.

**Test.** The test of this name in the simulator, which is expected to fail.

# `declare-lost` waited for a node to check a copy that it did not have

**Found by** the simulator (seed 1000101243 at `7c61a0f`).

**How it showed.** A node with no room at all was sent a site's batches, and that site was then lost. The status listed them as missing. Without `--force`, `declare-lost` said each time that the node had yet to check its copy.

**Cause.** A node takes a hollow batch for unchecked when it hands that to its disk. If the write fails for lack of room, no sweep ever looks at it.

**Fix.** Only batches that are on a node's disk count as ones that it may have. Ending the doubt when the write fails would not be safe: later writes of the lane may still succeed, and would pass for whole.

**Test.** `traces_of_loss::a_batch_that_found_no_room_does_not_hold_up_a_declaration` in the simulator.

# `declare-lost` could take batches that a keeper still had in memory

**Found by** the simulator (seed 1000203142 at `7c61a0f`).

**How it showed.** Two sites were restored while a third was taking in their backlog. The status listed the rest of it as missing, and every node said that it lacked it. One was still writing it to disk, so
flushed files would have been declared lost with a copy at hand.

**Cause.** A keeper paces a backlog, which waits in its memory. An inventory had only what was on disk.

**Fix.** It also has what waits or is being written. `declare-lost` treats that as it does an unchecked copy: it waits, and then refuses without `--force`.

**Test.** `catching_up::an_inventory_counts_a_backlog_that_is_only_in_memory` in the simulator.

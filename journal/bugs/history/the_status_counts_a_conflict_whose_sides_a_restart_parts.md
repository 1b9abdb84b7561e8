# The status lacked a conflict if a restart came between its sides

**Found by.** A reading of the code.

**How it showed.** `plait conflicts` listed it, and the status counted none until the floor had passed the second side.

**Cause.** The table of each path's last writer is in memory. The search after a restart found old conflicts, but did not fill that table.

**Fix.** The search notes each path's last writer too, where the slot is free.

**Cost.** None measured.

**Test.** `a_conflict_is_counted_though_a_restart_came_between_its_sides` in `crates/index/src/tests/history.rs`.

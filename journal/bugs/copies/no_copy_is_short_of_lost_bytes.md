# The status counted lost bytes as short of copies

**Found by** the simulation (seed 9202694 at `79f33035`).

**How it showed.** For 20 s after all had healed, a site was 8 bytes short of copies. Those bytes were declared lost, and no file had them.

**Cause.** Both holders listed them as gone. One then found them dead and stopped listing them, so it passed for their one copy. The other's sweep waited for an index replica that had been slow once, and so rested for 40 s.

**Fix.** No copy is short of bytes that are declared lost, whatever the other holders list.

**Cost.** None.

**Test.** `metadata_only::no_copy_is_short_of_lost_bytes_while_one_holder_is_late_to_sweep` in the simulation.

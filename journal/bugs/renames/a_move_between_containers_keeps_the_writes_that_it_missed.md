# A move between containers let the writes that it missed be freed

**Found by.** A review of the fixes for moves, and then the simulation.

**How it showed.** A file was moved to another container while a writer appended to it and then replaced it. If the mover was
paused, or its site's lane was slow, the append was freed. The late file that should keep it then showed, and could not be read.

**Cause.** The move's departures did not name the view that they were made from, as a rename's do. So the floor did not wait for
them, and no node refused one whose view it had passed. The delete of a late file had the same fault.

**Fix.** Both go under their view's lease. One that is paused for longer than a lease now fails as expired, and leaves the file. A
full site still takes the delete of a late file.

**Test.** The test of this name and `a_paused_move_between_containers_brings_back_no_freed_bytes`, in
`crates/sim/tests/sim/floor/borrowing.rs`.

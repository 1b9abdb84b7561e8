# One bad sector in a slot kept a node down

**Found by.** An independent test of the store.

**How it showed.** With `EIO` from `cut.0` the node exited at every start, though `cut.1` was sound.

**Cause.** Any error in reading a slot failed the start.

**Fix.** A slot counts for as much as can be read of it, and is replaced by a new file, since a write to a bad sector may have to
read it. The start still fails if neither slot can be read. A segment that cannot be opened no longer fails it either.

**Test.** `tests/faults/store/an_unreadable_slot_needs_no_operator.py`.

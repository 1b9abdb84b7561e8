# A conflict with a held-back write was not listed

**Found by.** An independent test of the core.

**How it showed.** A put replaced another site's, which waited there for a large input, and the list was empty.

**Cause.** The site's latest seen time counted logs that its cut held back.

**Fix.** Only chunks that the cut takes count. See [conflicts](../../history.md#conflicts).

**Cost.** Each need and each batch adds a time to an offer.

**Test.** tests/faults/history/a_conflict_with_a_held_back_write_is_listed.py

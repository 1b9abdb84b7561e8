# An interrupted `authority drop` left the old authority trusted

**Found by.** An independent test of what the code assumes.

**How it showed.** A second `drop` said that the next step was `add`, and `rotate --finish` succeeded.

**Cause.** The authority's own files were the only record of a step, and they changed before the nodes' files.

**Fix.** Each step writes `authority.step` first and removes it last. While that exists, only the same step runs, and it skips what is done.

**Cost.** None.

**Test.** `tests/faults/access/an_interrupted_drop_leaves_no_trust_in_the_old_authority.py`.

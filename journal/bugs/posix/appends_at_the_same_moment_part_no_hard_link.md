# Appends at the same moment part a hard link for good

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** Three mounts append to a linked log without a lock. One or two appends get `ESTALE`, as the manual says. From then on the names are separate files, and
every append succeeds and reaches only one. In 5 of 52 short rounds, an append that had succeeded was missing from the name that it was written to, and was only in the other.

**Cause.** An append is a record for each name, so concurrent ones can reach the names in different orders. Names with different bytes count as separate files.
The append that reaches only the other name has not been traced.

**Fix.** An append is [one operation](../../hard-links.md#how-they-stay-alike) on all names, with one key.

**Test.** The case of this name.

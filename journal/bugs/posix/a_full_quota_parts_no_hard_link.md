# A full quota parts a hard link

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** An append fits the quota for one name of a hard link, but not for both. The program gets `EDQUOT`. One name keeps the append and the other lacks it,
while the writer's mount shows the new size for both.

**Cause.** The site admits each name's record by itself. The mount shows the first name's size for all.

**Fix.** The append is [one operation](../../hard-links.md#how-they-stay-alike) on all names, which is refused whole.

**Test.** The case of this name.

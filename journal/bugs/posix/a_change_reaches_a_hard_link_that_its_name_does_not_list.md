# A change misses a hard link that its name does not list

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** An append through a mount succeeds, and one of the file's other names lacks it, though the site showed every name before the file was opened.

| When | Cause |
| --- | --- |
| Two sessions linked the file at the same moment. Two mounts of one site showed it in 16 of 20 tries. | Each new name lists only the names that its maker saw, and a mount does not follow the lists of the names that it finds. |
| 33 later links were made and removed. | Removed names stay listed, and push the old one out. `EMLINK` comes only while a listed name exists. |
| Another program in the writer's mount has had the file open for writing since before the link. | A mount gathers no names while the inode has a writer. |

**Fix.** A mount follows every list, also while the inode has a writer. A link drops removed names from a full list, and a list that has overflowed counts the names that it lacks.

**Test.** The case of this name, and `test_names_that_two_mounts_change_at_once_stay_one_file`.

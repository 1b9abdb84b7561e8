# A plain rename made every replica of a shard rebuild itself

**Found by.** An independent test of [the fix for a rename from a backup](an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md). No release had it.

**How it showed.** A mount appended to `out` and removed it. Later a directory of that name was renamed. Every replica of the shard was thrown away, and reads in all containers waited.
An index test then showed the same for the rename of a file that a declared loss had restored.

**Cause.** A replica is rebuilt if it has pruned by a put, delete or rename that a new rename has not seen. A directory's bare departure names nothing as seen. And no rename names a lost record, or any undone rename but the last.

**Fix.** A departure that takes nothing has missed nothing. For the others, the replica reads the path as it did when it pruned, without lost records and undone renames.
So its row for the pruning lists the lost ranges, where it only counted them.

**Cost.** A rename of a file that was written through a handle decodes that file's records in the floor. A table that an earlier release pruned learns its lost ranges at its first tick or query after a start.
A restored file's rename that it takes before then still causes one rebuild.

**Test.** `late::a_departure_that_takes_nothing_asks_for_no_rebuild` and `lost::only_a_late_rename_of_a_restored_file_asks_for_a_rebuild` in the index.

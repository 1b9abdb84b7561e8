# A restored link replaced another site's file, and `plait lost` lacked it

**Found by.** An independent test of the clients, used together.

**How it showed.** In a partition one site put two files, and the other restored a symbolic and a hard link at those paths, without `--overwrite`. Neither file was listed.

**Cause.** Only the put of a regular file was marked as expecting a vacant path.

**Fix.** Both kinds of link are marked too.

**Still open.** That mends the safety net. The unseen file is [still replaced](../../restore.md).

**Cost.** `plait history` calls such a hard link a rename, since a directory's rename writes the same record.

**Test.** `tests/faults/together/a_file_under_a_restored_link_is_listed_as_lost.py`.

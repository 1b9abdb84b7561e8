# A restored link replaced another site's file, and `plait lost` lacked it

**Found by.** An independent test of the clients, used together.

**How it showed.** In a partition one site put two files, and the other restored a symbolic and a hard link at those paths, without `--overwrite`. Neither file was listed.

**Cause.** Only the put of a regular file was marked as expecting a vacant path.

**Fix.** Both kinds of link are marked too.

**Still open.** That mends the safety net. The unseen file is [still replaced](../../restore.md).

**Unfinished attempt.** A restore's put was made void if anything lay under it, as were the writes through files that it had begun. In a partition that spared another site's put, append, directory and open log, also under both kinds of link.
But a program that had the restored file open then wrote to it in vain, and its `fsync` and `close` succeeded. The cause was not traced. The spared file began earlier, so a mount may take it for the same one.

The same record would not mend `create`: beside an unseen append it would lose the creator's bytes.

**Cost.** `plait history` calls such a hard link a rename, since a directory's rename writes the same record.

**Test.** `tests/faults/copies/a_file_under_a_restored_link_is_listed_as_lost.py`.

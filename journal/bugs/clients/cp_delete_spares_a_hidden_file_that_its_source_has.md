# A rollback to a snapshot deleted a file that the snapshot has

**Found by.** an independent test of the clients.

**How it showed.** `cp -r --delete` from a snapshot brings a tree back to that state, and removes only what the source lacks or has as another kind. The tree had the files `calls` and `calls/part-0`, as S3 allows,
and had not changed since the snapshot. The rollback deleted `calls`, and then exited 1 because it cannot copy such a file. The message did not mention the delete.
It takes no fault. That showed in 3 of 3 runs, and in 0 of 2 without `--delete`.

**Cause.** `delete_remote` in crates/transfer/src/extras.rs finds the file in the target's listing, and asks the source with `stat_many`, which gives the directory where both have one path. So the file counts as another kind.

**Fix.** A file stays if the source's directory of that name hides a file.

**Cost.** One look-up for each such name.

**Test.** The case of this name.

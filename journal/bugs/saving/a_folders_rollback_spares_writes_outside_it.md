# A `DirFileSystem`'s rollback dropped files that were saved outside it

**Found by.** An independent test of fsspec's transactions.

**How it showed.** One thread had a transaction on a `DirFileSystem`. Another saved files in other folders, by a URL and through a second `DirFileSystem`.
Those calls returned, which promises publication, and the rollback dropped the second file with a warning. It drops a file that was saved by a URL too, if that was in the transaction's own thread.
It failed in 3 of 3 runs, and in none of 3 with the writes before the transaction. 0.12.0 saves both.

**Cause.** `pass_transactions_on` gives a `DirFileSystem` the transaction of the file system below, and fsspec gives that instance to all who ask for one in the same thread.

**Fix.** A `DirFileSystem` has a transaction of its own, which only its own writes join.

**Test.** `tests/faults/saving/a_folders_rollback_spares_writes_outside_it.py`.

# History called a copy a rename, and a link's rename a delete

**Found by.** An independent test of history.

**How it showed.** The files of a copied directory were listed as `rename`. A renamed symbolic link had `delete` at its old name.

**Cause.** Any put that expects a vacant path passed for a rename's. And only files and directories left their paths with a departure.

**Fix.** A regular file has arrived only if it has an origin. Every kind now leaves with a departure. Renames that earlier releases stored still show as deletes, since nothing tells them apart.

**Cost.** About 30 bytes for each such rename.

**Test.** `tests/faults/history/history_calls_a_copy_a_copy_and_a_rename_a_rename.py`.

# `remove` counted emptied batches as copies

**Found by.** An independent test of placed containers.

**How it showed.** The two holders of a misplaced file were away long enough for a repair. Both could then be drained and removed, and the file was gone.

**Cause.** The repair fetched the batch from another site, which has it without the file. Nothing marks such a copy.

**Fix.** While a site has misplaced files, a running node is not dispensable. A dead one is if all the files can be read. That was not enough: on a busy machine, every index replica was once rebuilt from emptied batches, so the site knew of no such files and both removals passed. The site now [refuses emptied batches](misplaced_files_outlast_one_new_disk_after_another.md). [The design](../../last-copies.md).

**Cost.** The operator must dismiss the files first.

**Test.** `tests/faults/placement/misplaced_files_outlast_a_repair_from_another_site.py`.

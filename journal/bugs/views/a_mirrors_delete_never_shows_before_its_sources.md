# A mirror lost a file at another site before its source did

**Found by.** An independent test of the fixes to causes.

**How it showed.** A write must not show without what its writer had seen. One session wrote a large file and deleted the file that this replaced, behind a slow link. `plait cp -r --delete` then mirrored
the folder to another container. The other site showed the mirror's delete while the source still had the old file. It takes no fault.
The case failed in 3 of 3 runs, and in 0 of 2 with `--after` and the writer's token.

**Cause.** `copy_between` first calls `carry_on_from` after `Merge::new`, which has made the deletes by then.

**Fix.** `delete_remote` takes over the source's causes once it has read the source, and before its first change.

**Cost.** A mirror's deletes show after the source's.

**Test.** The case of this name.

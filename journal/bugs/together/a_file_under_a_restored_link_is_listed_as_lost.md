# A restored link replaced another site's file, and `plait lost` lacked it

**Found by.** An independent test of the clients, used together.

**How it showed.** If an unseen file ends up under a restored one, `plait lost` must have it. In a partition, one site put two files, and the other restored a symbolic link and the second name of a hard link at those paths, without `--overwrite`. Both files were replaced, and neither was listed. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** In crates/transfer/src/restore.rs, `commit` marks only a regular file as expecting a vacant path, and `link` marks nothing.

**Fix.** Open. Not tried. `plait conflicts` lists the paths for as long as history has them.

**Test.** The case of this name.

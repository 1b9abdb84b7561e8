# A copy showed at other sites before its source

**Found by.** An independent test of everyday work.

**How it showed.** A manifest was copied from a snapshot, from history or from another container. Another site showed the copy 17 s before the data that it called complete.

**Cause.** The copy read in one session and wrote in another.

**Fix.** [Every read is a cause](../../reads-as-causes.md).

**Cost.** One more write and publication for each batch of files.

**Test.** The case of this name.

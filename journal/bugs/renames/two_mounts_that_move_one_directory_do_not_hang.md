# Two mounts that moved one directory could wait for each other

**Found by.** an independent test of renames.

**How it showed.** One used `RENAME_NOREPLACE` and the other a plain rename, while a node was slow. Both waited 30 s and gave
`EIO`.

**Cause.** The first claimed the target's name outside the order in which the other names were claimed.

**Fix.** Every renamer, in Python too, claims its names in the order of their paths.

**Test.** The case of this name.

# Two mounts that move one directory can wait for each other

**Found by.** an independent test of renames.

**How it showed.** One used `RENAME_NOREPLACE` and the other a plain rename, while a node was slow. Both waited 30 s and gave
`EIO`.

**Cause.** The first claims the target's name outside the order in which the other names are claimed.

**Fix.** None yet. Left to try: claim all names in one order.

**Test.** The case of this name, which is expected to fail.

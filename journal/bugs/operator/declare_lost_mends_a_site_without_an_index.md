# After two of three disks were lost, `declare-lost` took `--force`

**Found by** an independent test of the fixes.

**How it showed.** The command failed for want of a snapshot at a site whose index could be rebuilt only after that very declaration.

**Cause.** [Every site](survivors_that_lag_each_other_keep_the_flushed_log.md) that was not waiting had to take one.

**Fix.** A site that gives no views, and has published a missing range, is passed over: no site can come to show its cut. What only it has is in no snapshot.

**Test.** The case of this name.

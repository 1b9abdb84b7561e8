# `sync FILE` failed for a file that was written again whole

**Found by** an independent test of the mount.

**How it showed.** A quota dropped an append. The quota was raised, `sort -o` saved the file, and `sync` gave `EDQUOT`. No release had it.

**Cause.** The unreported loss outlasted the fence, and a truncation forgot only the losses that the fence still had.

**Fix.** Queuing a truncation to nothing through an open file forgets its unreported losses.

**Test.** The case of this name.

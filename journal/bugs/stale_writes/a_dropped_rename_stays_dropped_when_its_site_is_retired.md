# Retiring a site let in renames that had been dropped

**Found by.** An independent test of the fixes.

**How it showed.** Deleted logs came back as late files whose bytes were freed. One cut listed other files at each site, and all
flushes failed.

**Cause.** An unreleased [fix](../operator/a_lost_sites_acknowledged_rename_shows_without_the_batch_that_cleared_it.md) took a retired site's
uncleared renames for acknowledged until the floor had passed them.

**Fix.** That part is undone.

**Test.** The case of this name.

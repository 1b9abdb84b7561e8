# The old copies of a site that was still filling could not be read

**Found by.** An independent test of placed containers.

**How it showed.** A site took a put while it copied the container, and was forced away. `plait lost` timed out for good.

**Cause.** It had stored the others' prepared floor, and no read is served below that. The data to reach it could never come.

**Fix.** A node of old copies starts without its pledge if its cut is below that floor. It has freed nothing by it.

**Cost.** Files whose bytes never arrived may be listed, and then fail to copy.

**Test.** `tests/faults/placement/lost_reads_the_old_copies_of_a_site_that_was_still_filling.py`.

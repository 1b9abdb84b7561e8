# One small site was enough to lose a flushed file

**Found by** an independent test of full sites.

**How it showed.** A flushed file was replaced by one that did not fit at the other site. After any delete there and the loss of the writer's site, it was unreadable.

**Cause.** The full site took records without data as far as the floor waited for them, and freed the version that they replaced.

**Fix.** Rules 2, 3 and 5 of [hollow copies](../../hollow-copies.md).

**Test.** The case of this name. A sixth of the random runs now have a small site.

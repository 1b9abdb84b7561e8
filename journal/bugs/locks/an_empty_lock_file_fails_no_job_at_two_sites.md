# An empty lock file fails its job if another site opens it too

**Found by** an independent test of the fixes.

**How it shows.** A job opens with `O_TRUNC`, locks and calls `ftruncate(0)`. If another site has just opened the file in the same way, `close` gives `ESTALE`. Nothing is lost.

**Cause.** By reading: [a void truncation](../saving/a_void_truncation_fails_its_job.md) counts as a loss even if the rewrite left no bytes. It is new in 0.8.0.

**Fix.** [The last truncation wins](../../last-truncation.md), so no rewrite makes one void, and the mount no longer asks.

**Test.** The case of this name.

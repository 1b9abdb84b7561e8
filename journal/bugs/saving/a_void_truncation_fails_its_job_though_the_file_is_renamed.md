# A job succeeds with a void truncation if its file is then renamed

**Found by** an independent test of the fixes.

**How it shows.** Another site's rewrite voids a job's `ftruncate(0)`. The job calls `fchmod`, and the file is renamed before its close. It exits with 0.

**Cause.** By reading: `has_ended_whole` does not ask about truncations, and the mount never saw the rewrite. It is new in 0.8.0.

**Fix.** [The last truncation wins](../../last-truncation.md), so no rewrite makes one void.

**Test.** The case of this name.

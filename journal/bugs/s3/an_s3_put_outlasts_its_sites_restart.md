# A site's restart failed S3 puts that nobody had contested

**Found by.** An independent test of the core.

**How it showed.** All of a site's nodes were killed and started again while jobs put keys of their own, with no condition. Once the site was back, some of the puts that had been under way got a 503,
"a lock has expired, and another session may have it". Under a mixed load a copy did too.

[Locks](../../../docs/locks.md#changes-of-name) count an S3 write as a change of name. They say that a site's restart only pauses one, unless others have changed its files.

It showed in 3 of 4 runs, and in 0 of 2 in which one node restarted.

**Cause.** By reading: the restart ends all claims. The endpoint ends each write with `Claim::release_unbroken`, which fails for a lost claim whatever has become of the change, also if that had no condition.

**Fix.** Open. Not tried. Let the client repeat a request after a 503, as most do by default.

**Test.** `tests/faults/s3/an_s3_put_outlasts_its_sites_restart.py`.

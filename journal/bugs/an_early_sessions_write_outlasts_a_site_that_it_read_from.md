# An early session's writes stay hidden when a site that it read from is lost

**Found by** a review of the manual, which states it as a limit.

**How it showed.** An early session read a file whose data had not left its site, and then wrote. That site was lost and retired. The
acknowledged write stayed hidden, as it does until an operator declares the data lost.

**Cause.** The write depends on what its session had read, and no write shows before its cause.

**Fix.** None yet.

**Test.** `an_early_sessions_write_outlasts_a_site_that_it_read_from` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.

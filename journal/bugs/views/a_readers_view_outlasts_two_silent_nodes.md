# A reader's open view expired when two dead nodes of five came back

**Found by.** An independent test of the core.

**How it showed.** The cluster must keep what a view shows until it is closed, unless its process is stopped or cut off. A job with `--read` credentials had a view open
beyond the window. Two of the site's five nodes were dead for longer than a lease lasts, and were started again. The job had run beside a majority all along, yet its reads then raised `ExpiredError`.
The case failed in 3 of 5 runs, and in 0 of 4 with `--write` credentials. Pausing three nodes of seven did the same in one run.

**Cause.** By reading: the cutter keeps each report of readers' leases for one term, and a node reports them once in each survey. While two machines are silent no survey ends, so the reports grow old.
When a returning node answers the old survey, `HistoryLimiter::wished` drops them all. A revision that comes before the next survey's answers then has no lease, and `Leased::follow` never takes one back.

**Fix.** Open. Not tried. Use a snapshot for long reads.

**Test.** The case of this name.

# After one write by a fast clock, `restore` gave a stale version

**Found by.** An independent test of history.

**How it showed.** For an hour, no time by the clock reached any new write at any site.

**Cause.** Reads compared a clock's time with stamps that had run ahead.

**Fix.** Such a read fails, and names the change's time. See [wrong clocks](../../history.md#wrong-clocks).

At first a clock's time with nanoseconds still passed for a stamp, and gave the stale version. Stamps now have a spelling of their own.

**Cost.** While clocks differ by over 0.25 s, a busy tree can be read only as of times from `plait history`.

**Test.** tests/faults/history/restore_gives_the_last_version_after_another_sites_clock_ran_ahead.py

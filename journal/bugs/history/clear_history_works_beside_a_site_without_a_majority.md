# One site without a majority stopped `clear-history` at all sites

**Found by.** An independent test of the fixes to history.

**How it showed.** With two of Brisk's three nodes down, the command failed after 10 s without naming Brisk, and Arden kept
its earlier versions. It showed in 3 of 3 runs, and not in the one with a single node down. A site that waits after a restart has
the same effect. The last release clears them.

**Cause.** `resolve` needs a fresh view from every site at which a session opens.

**Fix.** Open. Not tried. Run the command again once that site serves.

**Test.** tests/faults/history/clear_history_works_beside_a_site_without_a_majority.py

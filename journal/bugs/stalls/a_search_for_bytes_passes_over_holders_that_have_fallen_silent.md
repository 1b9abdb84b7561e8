# A search for bytes waited for each holder that had gone

**Found by.** The simulator.

**How it showed.** After a site's loss, a node stayed short of three small copies for over 20 s, though its neighbour had them.

**Cause.** A search lists its holders when it begins, and gave each of them a whole time-out, which a slow link had raised to 8 s.

**Fix.** It passes over those that are no longer up. It costs nothing.

**Test.** The simulator's test of this name.

# A transaction with many files in mode "x" failed at its end

**Found by.** An independent test of the clients.

**How it showed.** A transaction holds back its files and then saves them, unless one is unclosed or has lost to another writer. One with 1,000 new files, each nine directories deep, raised `InvalidError`: "a session may hold 8192 locks". It takes no fault. It failed in 4 of 4 runs, and passed once in mode `"w"` and twice with the last release.

**Cause.** `Target::claim_all` claims every file in mode `"x"` or `"r+"` at once, with the directories above each. Nothing bounds their number.

**Fix.** Open. Not tried. Use smaller transactions, or mode `"w"`. The warnings say that `plait lost` has the bytes.

**Test.** The case of this name.

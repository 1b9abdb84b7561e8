# A transaction with many files in mode "x" failed at its end

**Found by.** An independent test of the clients.

**How it showed.** A transaction holds back its files and then saves them, unless one is unclosed or has lost to another writer. One with 1,000 new files, each nine directories deep, raised `InvalidError`: "a session may hold 8192 locks". It takes no fault. It failed in 4 of 4 runs, and passed once in mode `"w"` and twice with the last release.

**Cause.** `Target::claim_all` claims every file in mode `"x"` or `"r+"` at once, with the directories above each. Nothing bounds their number.

**Fix.** Beyond 4,096 names and directories, a transaction tests all its conditions and then claims each file in turn. A rival at that very moment can leave such a one half saved.

**Test.** The case of this name.

# A download refuses the user's own link or FIFO

**Found by** an independent test of `plait cp`. The last release follows both.

**How it showed.** About one in a hundred links that `ln -sfn` had just replaced was refused as one "that a download may have left". So was a
FIFO after `chmod`, if its reader came late.

**Cause.** A link or FIFO counts as a download's if its mtime is not its ctime. `ln -sfn` makes a link and renames it, and the clock can
tick in between.

**Fix.** None yet. A tolerance of a second would cover `ln`, if downloads kept their links' times further apart than that. `DST/.` works.

**Test.** The case of this name, which still fails.

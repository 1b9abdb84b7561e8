# A download refuses the user's own link or FIFO

**Found by** an independent test of `plait cp`. The last release follows both.

**How it showed.** About one in a hundred links that `ln -sfn` had just replaced was refused as one "that a download may have left". So was a
FIFO after `chmod`, if its reader came late.

**Cause.** A link or FIFO counts as a download's if its mtime is not its ctime. `ln -sfn` makes a link and renames it, and the clock can
tick in between.

**Fix.** One whose mtime is its time of birth is the caller's too, since neither a rename nor a `chmod` moves those two. A download
checks that its own pass neither test. A tolerance was turned down: it would change the mtimes of fresh links. Where the file system
records no time of birth, the refusal remains, and `DST/.` gets around it. There the link has the very times of one that a download has left,
if a writer of the container chose its mtime so, and a link can carry no other mark.

**Test.** The case of this name.

# A file cannot be emptied at a full site

**Found by** an independent test of the fixes.

**How it shows.** `truncate -s 0` gets `ENOSPC`, and `true > log` exits with 0 and empties nothing. `rm` works.

**Cause.** The mount let it pass, but the node's `check_room` took only deletes and a rename's departures.

**Fix.** `check_room` takes a mount's truncation to nothing too, within the budget for deletes.

**Test.** The case of this name.

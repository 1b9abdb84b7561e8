# A file cannot be emptied at a full site

**Open.** **Found by** an independent test of the fixes.

**How it shows.** `truncate -s 0` gets `ENOSPC`, and `true > log` exits with 0 and empties nothing. `rm` works.

**Cause.** By reading: the mount lets it pass, but the node's `check_room` takes only deletes and a rename's departures.

**Fix.** None was tried.

**Test.** The case of this name, expected to fail.

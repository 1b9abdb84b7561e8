# A follower that had been busy missed lines that were milliseconds old

**Found by.** An independent test of the core.

**How it showed.** A follower was not read for longer than the retention window. Its log then got a line and was renamed, and it
went on at once. The line was skipped without an error.

**Cause.** The follower leased its old cut to ask for the last appends, and took `Expired` for "nothing left".

**Fix.** It now asks without a lease. Those bytes stay until the floor has a record that supersedes them, so the index gives them
unless the home node's bar or its own floor has such a record. Then the follow fails once as expired, and its next call starts on the
new file. Bytes that are declared lost fail once too. The error ends `plait tail -f`. Each page without a lease reads the path's later
records again.

An early session skips the last appends, as its manual says.

**Test.** The case of this name, and `reclaim::a_files_last_gains_are_given_until_the_floor_may_have_its_end` in the index.
In the simulator, `a_follow_tells_of_the_freed_lines_of_a_renamed_log`.

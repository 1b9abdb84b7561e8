# A follower gave a whole log again when another site's append to the one before it came late

**Found by.** An independent test of the clients, used together.

**How it showed.** A follow must give each append once. A job began a log anew with `>`, and appended to it. Another site's earlier append then arrived, which changed no byte of the new log. `plait tail -f` printed all its lines again. The case delays that append by a short partition. In a random run, another site's late rotation or delete also repeated lines. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** By reading: `first_gain` in crates/index/src/query/growth.rs takes the file for replaced if a new record sorts below an old one that is no append, even below a truncation. `start_without_repeats` spares the follower only a file that is all appends, and `>` writes at offsets.

**Fix.** Open. Not tried. Give each run a log of its own, or write logs only with `>>`.

**Test.** The case of this name.

# Bytes that a withheld record names are never freed

**Found by** the simulator.

**How it showed.** A waiting site took a write from a user who was already revoked. It never showed, and its bytes stayed on disk after its
path was deleted.

**Cause.** A record dies only below the floor, and no cut ever has this one.

**Fix.** None yet. Counting the log as abandoned would free it, but is not safe: `unchecked::barred` lets such a log in whenever a write turns up that read it, and that write may be flushed.

**Test.** `bytes_that_a_withheld_record_names_are_freed` in `crates/sim/tests/sim/known_issues.rs`, expected to fail.

# A session went back and forth between two nodes that were cut off

**Found by.** The case of [the stale snapshot](a_snapshot_has_all_that_was_published.md), whose set-up failed now and then.

**How it showed.** With five nodes split into two and three, a new session's first read failed after 30 s, though the majority
served.

**Cause.** Each welcome names the nodes that its sender hears, and the session tried those first. The two named only each other.

**Fix.** Nodes that a session has just left keep their places at the end of its list, until it has tried all.

**Test.** `tests/faults/views/a_session_finds_the_majority_of_a_split_site.py`.

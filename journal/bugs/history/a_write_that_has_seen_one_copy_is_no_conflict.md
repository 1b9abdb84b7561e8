# A write was listed as a conflict with a resent put that it had seen

**Found by.** The simulation, in 2 of about 1,000 seeds.

**How it showed.** `plait conflicts` listed a file whose later writer had read the earlier version.

**Cause.** In one seed that version had copies in two lanes, and was judged by the unseen one. In the other a put was sent again after its site's restore, which had taken the session's earlier log with its causes.

**Fix.** A change counts as unseen only if all of its copies are. A record tells nothing of what was seen while its log follows a write that the site no longer has. The second seed was not replayed, since the change moves its trace.

**Cost.** None.

**Test.** `a_write_that_has_seen_one_copy_of_a_resent_put_is_no_conflict` in crates/index/src/tests/history.rs.

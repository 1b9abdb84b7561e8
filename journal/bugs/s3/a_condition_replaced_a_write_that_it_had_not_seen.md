# A condition replaced a write that it had not seen

**How it showed.** A creation or an `If-Match` put succeeded beside a plain append, or beside another site's write, and that write was in no file.

**Cause.** The put was an ordinary one, which replaces all with a lower key.

**Fix.** It [names what it saw](../../conditions.md). Other writes apply on top of it, and the loser of two sites' conditions is in `plait lost`.

**Test.** `tests/faults/s3/no_pair_of_writes_destroys_what_neither_replaces.py`, `the_loser_of_two_sites_conditions_is_kept.py` beside it, and `crates/index/src/tests/conditions.rs`.

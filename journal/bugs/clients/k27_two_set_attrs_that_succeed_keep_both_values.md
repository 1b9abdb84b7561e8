# Two `set_attrs` that together pass the limit lose a key

**Found by** an independent test of the clients.

**How it showed.** Both calls succeeded, one after the other, and a key had neither value in 10 of 10 files.

**Cause.** The second checked the limit at a view that lacked the first's unpublished change.

**Fix.** `set_attrs` [claims the name](../../changes-by-path.md) and checks under that claim. Two sites can still pass the limit unseen by each other.

**Cost.** One more round trip, and the call needs most of the site's nodes.

**Test.** `tests/faults/clients/k27_two_set_attrs_that_succeed_keep_both_values.py`.

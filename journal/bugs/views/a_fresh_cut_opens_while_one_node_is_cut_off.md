# A node that was cut off called a new cut expired

**Found by.** An independent test under load and faults.

**How it showed.** A third of the new sessions got "expired" for a cut that was 0.1 s old.

**Cause.** The node could not put back the lanes that the cut leaves out, because its own bar was too old. It took itself for
current, since only a poll could change that.

**Fix.** It says "expired" only while its cut is [recent](a_polling_reader_leaves_a_node_that_is_cut_off.md), and otherwise sends
the session on.

**Test.** `tests/faults/views/a_fresh_cut_opens_while_one_node_is_cut_off.py`.

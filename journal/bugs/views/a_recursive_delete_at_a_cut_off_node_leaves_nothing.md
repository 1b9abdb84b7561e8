# A recursive delete left files that were published long before

**Found by.** An independent test of views.

**How it showed.** At a node that had lost its peers, `delete` succeeded and left markers without their data.

**Cause.** It listed the folder at that node's last cut.

**Fix.** [A node that cannot know, does not answer](a_polling_reader_leaves_a_node_that_is_cut_off.md).

**Test.** `tests/faults/views/a_recursive_delete_at_a_cut_off_node_leaves_nothing.py`.

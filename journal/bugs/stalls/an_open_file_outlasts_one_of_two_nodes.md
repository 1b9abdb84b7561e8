# An open file cannot be read once one of two nodes is dead

**Found by.** An independent test of reads without a majority.

**How it showed.** A read of a file that was already open in a mount gave `EIO` after 60 s. Release 0.4.0 reads on.

**Cause.** A node without its site's majority [no longer answers from its last
cut](../views/a_polling_reader_leaves_a_node_that_is_cut_off.md), also where that would do.

**Fix.** None. A node of two is in every majority, so it might seem to know the newest cut. But it cannot tell a dead partner from
one that it is cut off from, and that has been given a new partner and publishes again. Its readers would then get old bytes
without end. Reading on at the view in which the file was opened has the same fault, since a mount promises others' writes to open
files too. A fixed view, as in Python, does read on.

**Test.** The case of this name, which is expected to fail.

# An open file cannot be read once one of two nodes is dead

**Found by.** an independent test of reads without a majority.

**How it showed.** A read of a file that was already open in a mount gave `EIO` after 60 s. Release 0.4.0 reads on.

**Cause.** A node without its site's majority [no longer answers from its last
cut](a_polling_reader_leaves_a_node_that_is_cut_off.md), also where that would do.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.

# A forked child's iterator hung

**Found by** an independent test of the Python package.

**How it showed.** It waited for good if a thread of the parent had been in it.

**Cause.** The child inherited a held lock.

**Fix.** [The iterators are native](../views/an_iterator_skips_nothing_after_ctrl_c.md), and check the process first. The locks of files
and views are one for each process.

**Test.** The case of this name.

# A shared iterator ended early

**Found by** an independent test of the Python package.

**How it showed.** Threads got 4 of 40 MiB, with no error.

**Cause.** One thread took a batch just as another had stored it, and that one took the empty queue for the end.

**Fix.** [The iterators are native](an_iterator_skips_nothing_after_ctrl_c.md), and only an empty batch ends one.

**Test.** The case of this name.

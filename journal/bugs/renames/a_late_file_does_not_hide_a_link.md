# A late file hid a link

**Found by.** an independent test of renames.

**How it showed.** After `mv run archive; ln -s archive run`, an append from another site arrived, and paths below `run` gave
`ENOENT`.

**Cause.** Its late file lay below `run`, which thereby became a directory.

**Fix.** Late files lie at the container's top, with the old path in their names. Putting them beside the renamed directory would not do, since
one above it can be moved next. The cost: whoever lists the top sees those paths.

**Test.** The case of this name.

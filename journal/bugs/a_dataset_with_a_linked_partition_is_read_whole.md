# pandas and pyarrow left out a partition that is a link

**Found by** an independent test of the Python package.

**How it showed.** A data set of two partitions, of which one was a link to a directory, gave the rows of one.

**Cause.** `find` described the link as a directory, and gave nothing below it.

**Fix.** With `withdirs` and `detail`, as pyarrow calls it, `find` enters links, except one that leads above itself. Its other forms, `glob` and `du` enter none, like fsspec's local
file system, so that `rm` of their results stays within the tree.

**Test.** The case of this name.

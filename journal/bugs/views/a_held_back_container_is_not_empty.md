# A container whose first writes were held back listed as empty

**Found by.** An independent test of the core.

**How it showed.** `plait cp -r --delete` from it emptied a local folder, and exited with 0.

**Cause.** Any row of the index made a container count as written, also one outside the view.

**Fix.** Readers ask whether their own view has a record of the container. [Every read is a cause](../../reads-as-causes.md).

**Cost.** One record becomes a cause of the reader's writes.

**Test.** The case of this name, and the index's model test.

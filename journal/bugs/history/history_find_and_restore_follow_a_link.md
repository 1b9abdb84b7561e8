# `history`, `find`, `du` and `restore` ignored what a link led to

**Found by.** an independent test of whole workflows.

**How it showed.** Through a link to a directory they found nothing, and most exited 0.

**Cause.** `history` never resolved its path, and the others took a final link as itself.

**Fix.** `find` and `du` follow a final link that leads anywhere. `history` lists the path's own changes and those where it leads. `restore` follows a link that has not changed. See [the design](../../restore.md).

**Cost.** Two more look-ups for `history`.

**Test.** The case of this name, and `test_a_link_that_has_changed_comes_back_itself`.

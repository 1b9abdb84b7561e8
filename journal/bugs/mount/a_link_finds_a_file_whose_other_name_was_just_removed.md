# `link` gives `ENOENT` for a file whose other name its mount has just removed

**Found by** the test of serial orders.

**How it showed.** Twice, where two programs shared a mount. One removed or replaced a name of a hard link, and a `link` of the remaining name failed. Nothing was lost.

**Cause.** Linux links no file whose count of links is zero, and subtracts one when the remover wakes. The count was 1 if the mount had not shown the other name yet, or if another call had already brought the count from after the removal.

**Fix.** Before it removes a name of a file that lives on, the mount makes the kernel take a count of at least 2, and reads that back. Until 2 s after the removal it lets the kernel take no lower one. `stat` still gets the true count, in an answer that the kernel is made to ignore.
A call of the mount's own could mark the remover's waking exactly, but would make an unmount that follows at once fail as busy. Behind `/dev/fd/N` the first step is not possible.

**Cost.** A look-up and a `stat` within the machine for each such removal. The kernel keeps no attributes of that file for 2 s.

**Test.** `test_a_name_can_be_linked_while_*` and `test_an_open_file_can_be_linked_while_*` in `tests/test_mount_links.py`, one for each cause.

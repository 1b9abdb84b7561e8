# Growing a site stopped it, or made it serve as empty

**Found by.** An independent test of views.

**How it showed.** A lone site grew from three nodes to seven. With one new machine absent it gave no views. With the four new
ones started first, it said that a published file did not exist.

**Cause.** Majorities were counted among the new members at once.

**Fix.** Empty disks [no longer make a majority](a_published_write_shows_while_one_disk_with_its_cut_is_sound.md). And a site does
not wait for a member that was added while its current nodes ran, if none of them has ever heard of it from a cutter.

**Test.** `tests/faults/views/growing_keeps_the_site_serving.py`, also with `first`.

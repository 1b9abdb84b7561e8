# A rename took an append away from its file's other names

**Found by.** The seeded test of serial orders, in 2 of 2 runs with seed 2.

**How it showed.** A file had the names `a` and `d/a`. One mount appended under `flock`, through a descriptor from before both names were last made.
At once a second renamed `a` to `c`, and a third `d` to `e`. All calls succeeded. `e/a` had the append, and `c` lacked it.

**Cause.** A writer finds new links in the list of a name that it knows. Here a rename took that name away with the append, before the writer had looked. The writer
saw that its write had been carried along, and was content. One rename is enough. The second only holds the writer up.

**Fix.** A name leaves its path only once the file's other names have its writes. Removals kept that rule already. A claimed rename now catches the others up too, and starts over if
what it is about to move has had a write since. After three restarts it goes ahead, so that a busy writer cannot starve it. That writer gets `ESTALE`, since it
[asks history](a_close_succeeds_if_an_unknown_link_has_its_writes.md) whether the names were alike.

**Not chosen.** Catching up after the rename leaves the names apart if the renamer dies. The writer cannot find them itself if both lay in a directory that has moved.

**Cost.** Two more reads for the rename of a linked file. A directory with linked files is listed once more, and now takes the site's claim of all links even if all names lie within it. Not timed.

**Test.** `test_a_write_reaches_an_unknown_link_though_the_writers_only_name_goes`, whose three cases with such a rename failed, and `test_calls_at_once_have_the_result_of_some_order`.

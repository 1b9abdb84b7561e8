# `close` gave `ESTALE` for a write that a hard link had kept

**Found by.** CI, now and then. On a busy machine the test failed in 20 of 24 runs.

**How it showed.** One mount had `a` open. Another linked it as `b`, and replaced `a` after the first had written. `b` had the write, but the `close` failed, and so did the mount's end.

**Cause.** The writer had lost the only name that it knew, and so took the file for gone. The test passed when the writer had happened to look at the file in between.

**Fix.** Such a writer reads the file's names as they were just before its own went. If there were others, and all had the same history, nothing is lost.
If history no longer has that moment, it fails as before. So does a `write` that comes after the name has gone.

**Cost.** Two reads, and one for each other name, when a file with unconfirmed writes has lost its name.

**Test.** `test_a_link_catches_up_with_a_writer_that_could_not_know_of_it`, and the first two cases of `test_a_write_reaches_an_unknown_link_though_the_writers_only_name_goes`, which failed.

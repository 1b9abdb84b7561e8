# The store reported one sync twice

**How it showed.** `the_store_holds_exactly_what_was_written_and_not_damaged` failed once on a loaded machine. With salvage running every millisecond, and 3 ms between
a write and its sync, it failed in the same way within two seconds.

**Cause.** A scrap shares its segment's file. Salvage read a batch that was just being written again, found it sound, and queued it for a second write.
It also dropped what the lane held from its scraps without the lane's lock. By reading, that could delete a scrap between its making and the release of its range.

**Fix.** A write takes its range out of the lane's scraps. Salvage holds the lane's lock when it stores what is still left, and when it drops what is held.
A first attempt skipped the latter if the lock was busy, and the model failed again. With the fix it passed 512 cases under the same provocation.

**Test.** `a_batch_that_is_written_again_while_it_is_salvaged_is_reported_once` in the store.

# A disk that filled fast used up its reserve, and its site showed no more writes

**Found by.** The set-up of another case, on a busy machine.

**How it showed.** A site with disks of 48 MiB got an append of 80 MiB from another. In 1 of 24 runs they ended with 150 KiB free, and the site did not show the file within the time-out.
Thirteen more runs ended under the 1.5 MiB that must stay for records and deletes.

**Cause.** A disk that was not yet full took any batch. It counted neither that batch nor the writes that its last report of free space had missed.

**Fix.** It counts both. A batch counts as at most three quarters of the reserve, since a disk that is not full must take it in the end. Then 30 of 30 runs kept at least 1.6 MiB.
A review found that a repair would then pass over a refused run, and wait behind the gap for good. It now ends there, to be ordered again. That part rests on reading, and has no test.

**Cost.** A nearly full disk may wait for its next report.

**Test.** `a_report_that_lacks_queued_writes_does_not_offer_their_room_again` in the core, and `tests/faults/operator/a_rotated_log_shows_what_was_flushed_at_a_full_site.py`.

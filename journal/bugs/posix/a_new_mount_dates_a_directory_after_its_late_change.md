# A new mount hides a directory's late change from `make`

**Found by.** A review of directory times.

**How it showed.** A file from another site arrived after a target was built from its directory. In a mount that started later,
the directory was older than the target.

**Cause.** No record has its time of arrival, so only a mount that sees the change arrive can date it.

**Fix.** No mtime is right in general. In a partition, let one site add the file at time 1 and build a target from the whole
directory at 2. The other builds one without the file at 3. After the heal `make` needs an mtime below 2 for the first target, and
above 3 for the second. To date every change by its arrival would err on the safe side, but a site that receives a finished
workflow would then redo each step that has a directory as its input. It would also take a stored time of arrival for each record,
which [a rebuilt replica lacks](../../directory-times.md#changes-that-arrive-late).

A mount's own start was built as the least mtime that a directory's entries give it. This test passed, but `make` then rebuilt a target from an unchanged
directory in each of three `plait run`s. That is a wrong mtime in every mount, in place of one after a partition.
`test_a_new_mount_gives_make_nothing_to_do` now shows it.

**A second look** tried to refute that, by reasoning. A needless rebuild is no wrong result, so only the second target's bound must hold, and dating by arrival meets it. To spare finished workflows, a change could get that date
only if the directory was listed at this site between its time and its arrival. But listings leave no record, so each would have to write one, also from a read-only credential. Taking any local write in that time for a listing
dates nearly every remote change by its arrival in a busy container, later than the targets that its own site built from it. The claim stands for reads that write nothing.

**A third look** assumed that arrivals were stored for free. That is still not enough. The stale target travels to the site that added the file, where the file arrived at time 1 and the target has time 3, so `make` misses
it there. That site would have to date a directory by the arrival of any write that had not seen its last change, in any directory. A plain file's late write has the same flaw, so the manual's advice to name the files
as inputs was wrong. It now names tokens.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.

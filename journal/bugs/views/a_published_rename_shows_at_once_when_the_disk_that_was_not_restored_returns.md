# A new session lacked a published rename

**How it showed.** In seed 373 of one build, two nodes of three were restored, and their site was vouched for while it was cut off. It published a rename. It then restarted with the third node, and for a moment new sessions lacked the rename.

**Cause.** The third disk had the later floor, so the cut with the rename counted as superseded, and the rename as late. The site waited until its cut had passed those lanes, but not for the log that it held back. It could not:
sweeps judge a late record, and a site that waits does not sweep.

**Fix.** The site publishes and sweeps, but its polls tell the nodes to give no views until each such record is taken, given up or found hopeless. After 10 s it gives views anyway, so that bytes at a silent site do not stop all reads.
A new cutter does not know of the superseded cut, so one that takes over in that moment ends the wait too.

**Test.** `old_disks::vouched::so_it_does_if_no_other_site_has_heard_that_it_was_published` in the simulation. It fails with the planted bug `give-views-before-late-records-are-judged`.
The script of this file's name passes even so: its partition delivers old digests when it heals, so the other site knows that the rename was published.

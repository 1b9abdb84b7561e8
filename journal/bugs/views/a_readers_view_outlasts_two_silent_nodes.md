# A reader's view expired after two other nodes were down

**Found by.** An independent test of views.

**How it showed.** The reader had run beside a majority throughout.

**Cause.** No survey ends while two machines are silent, so none renewed the lease at the cutter, where it ran out.

**Fix.** That time does not count against such leases.

**Cost.** None.

**Test.** tests/faults/views/a_readers_view_outlasts_two_silent_nodes.py
